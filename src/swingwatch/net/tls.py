"""TLS in which both ends prove a name."""

import ssl
from collections.abc import Callable, Container
from contextlib import suppress
from dataclasses import astuple
from itertools import chain
from pathlib import Path
from typing import Any, cast

from swingwatch.config import Credentials, GatewaySettings
from swingwatch.errors import UserError

RECORD_BYTES = 1 << 14  # the most that TLS puts in one
_contexts: dict[tuple[Credentials, bool], ssl.SSLContext] = {}


def tls_context(credentials: Credentials, *, server: bool) -> ssl.SSLContext:
    """The same one each time, so that `reload_certificates` reaches all who hold it."""
    if (key := (credentials, server)) not in _contexts:
        _contexts[key] = new_tls_context(credentials, server=server)
    return _contexts[key]


def refusing(revoked: Callable[[], list[str]]) -> type[ssl.SSLObject]:
    """For a client's `sslobject_class`. It also ends the connections that were open before."""

    class Checked(ssl.SSLObject):
        def do_handshake(self) -> None:
            super().do_handshake()
            peer: Any = self.getpeercert()
            self._serial = f"{int(peer['serialNumber'], 16):x}"
            self._check()

        def read(self, *arguments: Any) -> Any:
            self._check()
            return super().read(*arguments)

        def _check(self) -> None:
            if self._serial in revoked():
                raise ssl.SSLCertVerificationError("its key has been revoked")

    return Checked


def reload_certificates() -> None:
    """Connections that are open stay so."""
    for (credentials, _), context in _contexts.items():
        context.load_cert_chain(credentials.certificate, credentials.key)


def new_tls_context(credentials: Credentials, *, server: bool) -> ssl.SSLContext:
    for path in astuple(credentials):
        path.open("rb").close()  # the errors of `ssl` name no file
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if server else ssl.PROTOCOL_TLS_CLIENT)
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_verify_locations(credentials.authority)
    context.load_cert_chain(credentials.certificate, credentials.key)
    if server:
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.num_tickets = 0  # a resumed session would skip the certificate check
    return context


def api_tls_context(settings: GatewaySettings, bundle: Path) -> ssl.SSLContext | None:
    certificate, key = settings.tls_certificate, settings.tls_key
    if certificate is None or key is None:
        return None
    tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        tls.load_cert_chain(bundle / certificate, bundle / key, password="")
    except OSError as error:
        raise UserError(f"cannot use {certificate} and {key} for the API: {error}") from None
    return tls


def authority_name(trust: str) -> str:
    return f"swingwatch {trust} authority"


class _ToGateway(ssl.SSLObject):
    def do_handshake(self) -> None:
        """Before 0.6.0, every node's certificate named its host, and those stay valid."""
        super().do_handshake()
        peer: Any = self.getpeercert()
        issuer, subject = (dict(chain(*peer[f])).get("commonName") for f in ("issuer", "subject"))
        if issuer == authority_name("cluster") and not str(subject).startswith("gateway-"):
            raise ssl.SSLCertVerificationError(f"the certificate is {subject}'s, and no gateway's")


def gateway_trust(authority: Path, revoked: Container[int] = ()) -> ssl.SSLContext:
    """For a client of the API that trusts this PEM file in place of the system's."""
    context = ssl.create_default_context(cafile=authority)

    class Checked(_ToGateway):
        def do_handshake(self) -> None:
            super().do_handshake()
            peer: Any = self.getpeercert()
            if int(peer["serialNumber"], 16) in revoked:
                raise ssl.SSLCertVerificationError("its key has been revoked")

    context.sslobject_class = Checked
    if context.cert_store_stats()["crl"]:  # with no list, this flag would refuse every certificate
        context.verify_flags |= ssl.VERIFY_CRL_CHECK_LEAF
    return context


class Session:
    """One connection's TLS, with no socket.

    The event loop's own takes over twice the CPU for a small message.
    """

    def __init__(self, context: ssl.SSLContext, server_name: str | None) -> None:
        """`server_name` is whom a client expects, and None in a server."""
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(
            self._incoming, self._outgoing, server_name is None, server_name
        )
        self.certificate: dict[str, Any] | None = None  # the peer's, once it has proved it

    def shake_hands(self, received: bytes) -> None:
        """Raises SSLError. Afterwards `take_output` has the answer, or the reason."""
        self._incoming.write(received)
        with suppress(ssl.SSLWantReadError):
            self._tls.do_handshake()
            self.certificate = self._tls.getpeercert()

    def take_output(self) -> bytes:
        return self._outgoing.read()

    def seal(self, plain: bytes | memoryview) -> bytes:
        if len(plain) > RECORD_BYTES:  # in pieces, as OpenSSL's buffer never shrinks
            whole, starts = memoryview(plain), range(0, len(plain), RECORD_BYTES)
            return b"".join([self.seal(whole[at : at + RECORD_BYTES]) for at in starts])
        self._tls.write(plain)
        return self._outgoing.read()

    def unseal(self, received: bytes, plain: bytearray) -> None:
        """Appends what is complete. Raises SSLError, also if the peer has said goodbye."""
        incoming = self._incoming
        incoming.write(received)
        try:
            while incoming.pending:
                if not (record := self._tls.read(RECORD_BYTES)):
                    raise ssl.SSLZeroReturnError
                plain += record
        except ssl.SSLWantReadError:
            pass  # `suppress` would double the cost of a small message

    def unseal_into(self, received: bytes, room: memoryview) -> memoryview:
        """As `unseal`, with no copy, for as long as a whole record fits. Gives the room left."""
        incoming, at, last = self._incoming, 0, len(room) - RECORD_BYTES
        incoming.write(received)
        with suppress(ssl.SSLWantReadError):
            while incoming.pending and at < last:
                if not (size := cast(int, self._tls.read(RECORD_BYTES, room[at:]))):
                    raise ssl.SSLZeroReturnError
                at += size
        return room[at:]
