"""The cluster's two authorities, and the certificates that they sign."""

from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from ipaddress import ip_address
from pathlib import Path
from typing import Literal, cast

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from swingwatch.archive.placement import centres
from swingwatch.config import ClusterConfig, Credentials, NodeContext
from swingwatch.net.certificates import read_certificate, revocation_list
from swingwatch.net.tls import authority_name
from swingwatch.system.files import OWNER_ONLY, write_durably

Trust = Literal["cluster", "ledger"]
Span = tuple[datetime, datetime]
OPERATOR = "operator"
AUTHORITY_LIFE = timedelta(days=20 * 365)
CERTIFICATE_LIFE = timedelta(days=2 * 365)
BACKDATING = timedelta(days=2)  # a machine whose clock is behind must accept a new certificate
WRITERS = 16  # a file system commits the syncs that wait together as one
LEDGER_CLIENT_ROLES = {"ledger", "coordinator", "gateway", OPERATOR}
# Browsers and etcd's peers check a host. Another certificate that named it could pass for theirs.
KNOWN_BY_HOST: dict[Trust, str] = {"cluster": "gateway", "ledger": "ledger"}


def trusts_of(role: str, config: ClusterConfig | None = None) -> list[Trust]:
    """etcd lets in anyone whom its authority signed, so that one never signs an area."""
    if role == "sensors":
        return []
    uses_ledger = role in LEDGER_CLIENT_ROLES or (role == "store" and config and centres(config))
    return ["cluster", "ledger"] if uses_ledger else ["cluster"]


@dataclass(frozen=True)
class Authority:
    certificate: x509.Certificate
    key: ec.EllipticCurvePrivateKey

    @classmethod
    def open(cls, root: Path, trust: Trust) -> "Authority":
        """Loads the authority kept under `root`, or makes it on first use."""
        path = root / "authority" / f"{trust}.key"
        if not path.exists():
            path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            write_durably(path, _new_authority_pem(trust), mode=OWNER_ONLY)
        pem = path.read_bytes()
        return cls(x509.load_pem_x509_certificate(pem), _load_key(pem))

    @property
    def span(self) -> Span:
        return _span_of(self.certificate)

    def published(self, revoked: list[str]) -> bytes:
        """What a client is given to trust. The list goes with it, as a client has no other."""
        if not revoked:
            return _pem(self.certificate)
        listing = revocation_list(revoked, self.certificate.subject, self.key)
        return _pem(self.certificate) + listing.public_bytes(serialization.Encoding.PEM)

    def issue(self, name: str, host: str | None, files: Credentials, span: Span) -> None:
        """Keeps an existing key: a node that starts during a renewal never sees half a pair."""
        if files.key.exists():
            key = _load_key(files.key.read_bytes())
        else:
            write_durably(files.key, _key_pem(key := _new_key()), mode=OWNER_ONLY)
        usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
        signer = x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key())
        certificate = (
            _draft(name, key, span, is_authority=False)
            .issuer_name(self.certificate.subject)
            .add_extension(signer, critical=False)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .add_extension(x509.SubjectAlternativeName(_names(name, host)), critical=False)
            .sign(self.key, hashes.SHA256())
        )
        write_durably(files.certificate, _pem(certificate))


def certify_all(
    root: Path, config: ClusterConfig, *, renew: bool = False, lasting: bool = False
) -> None:
    """Issues the certificates that are missing or name another host, or with `renew` all.

    `lasting` ones last as long as their authority. A shorter life protects nothing where the
    authority's key lies beside theirs.
    """
    authorities = {trust: Authority.open(root, trust) for trust in trusts_of(OPERATOR)}
    for trust, authority in authorities.items():
        path = NodeContext(root, config, OPERATOR).credentials(trust).authority
        path.parent.mkdir(parents=True, exist_ok=True)
        write_durably(path, authority.published(config.revoked if trust == "cluster" else []))

    def certify(name: str, role: str, own_host: str | None) -> None:
        for trust in trusts_of(role, config):
            host = own_host if KNOWN_BY_HOST[trust] == role else None
            files = NodeContext(root, config, name).credentials(trust)
            span = authorities[trust].span if lasting else None
            if renew or not _is_for(files.certificate, name, host, span):
                _remember_serial(root, name, files.certificate)
                authorities[trust].issue(name, host, files, span or _from_now(CERTIFICATE_LIFE))

    certify(OPERATOR, OPERATOR, None)
    with ThreadPoolExecutor(WRITERS) as writers:
        list(writers.map(lambda node: certify(node.name, node.role, node.host), config.nodes))


def revoke(root: Path, config: ClusterConfig, names: Iterable[str]) -> set[str]:
    """Destroys their keys. Returns the serial numbers of all that was ever revoked here."""
    contexts = [NodeContext(root, config, name) for name in names]
    held = [(own.name, own.credentials(trust)) for own in contexts for trust in trusts_of(OPERATOR)]
    for name, files in held:
        _remember_serial(root, name, files.certificate)
    if contexts:  # One write, so that the next `init` finishes all of them or none.
        serials = "".join(_read(_superseded(root, own.name)) for own in contexts)
        _append_line(root / "authority" / "revoked", serials)
    for _, files in held:
        files.certificate.unlink(missing_ok=True)
        files.key.unlink(missing_ok=True)
    return set(_read(root / "authority" / "revoked").split())


def half_revoked(root: Path, saved: ClusterConfig) -> set[str]:
    """Those whose keys an `init` revoked, which was then cut short."""
    unsaved = set(_read(root / "authority" / "revoked").split()) - set(saved.revoked)
    lists = (root / "authority").glob("*.serials")
    return {path.stem for path in lists if unsaved.intersection(_read(path).split())}


def _is_for(path: Path, name: str, host: str | None, span: Span | None) -> bool:
    if not path.exists():
        return False
    certificate = read_certificate(path)
    names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName)
    return set(names.value) == set(_names(name, host)) and span in (None, _span_of(certificate))


def _span_of(certificate: x509.Certificate) -> Span:
    return certificate.not_valid_before_utc, certificate.not_valid_after_utc


def _from_now(life: timedelta) -> Span:
    now = datetime.now(UTC)
    return now - BACKDATING, now + life


def _remember_serial(root: Path, name: str, certificate: Path) -> None:
    """A replaced certificate stays valid, so it must be revoked along with its key."""
    if certificate.exists():
        _append_line(_superseded(root, name), f"{read_certificate(certificate).serial_number:x}")


def _superseded(root: Path, name: str) -> Path:
    return root / "authority" / f"{name}.serials"


def _append_line(path: Path, line: str) -> None:
    write_durably(path, f"{_read(path)}{line}\n".encode())


def _read(path: Path) -> str:
    return path.read_text() if path.exists() else ""


def _new_authority_pem(trust: Trust) -> bytes:
    name, key = authority_name(trust), _new_key()
    draft = _draft(name, key, _from_now(AUTHORITY_LIFE), is_authority=True)
    return _key_pem(key) + _pem(draft.issuer_name(_subject(name)).sign(key, hashes.SHA256()))


def _draft(
    name: str, key: ec.EllipticCurvePrivateKey, span: Span, *, is_authority: bool
) -> x509.CertificateBuilder:
    usage = x509.KeyUsage(
        digital_signature=True,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(_subject(name))
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(span[0])
        .not_valid_after(span[1])
        .add_extension(x509.BasicConstraints(ca=is_authority, path_length=None), critical=True)
        .add_extension(usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _names(name: str, host: str | None) -> list[x509.GeneralName]:
    if host is None:
        return [x509.DNSName(name)]
    try:
        address = ip_address(host)
    except ValueError:
        return [x509.DNSName(name), x509.DNSName(host)]
    # etcd checks a peer's source address, and loopback connections leave from 127.0.0.1.
    addresses = {address, ip_address("127.0.0.1")} if address.is_loopback else {address}
    return [x509.DNSName(name), *map(x509.IPAddress, addresses)]


def _new_key() -> ec.EllipticCurvePrivateKey:
    return ec.generate_private_key(ec.SECP256R1())


def _load_key(pem: bytes) -> ec.EllipticCurvePrivateKey:
    return cast(ec.EllipticCurvePrivateKey, serialization.load_pem_private_key(pem, None))


def _subject(name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, name)])


def _pem(certificate: x509.Certificate) -> bytes:
    return certificate.public_bytes(serialization.Encoding.PEM)


def _key_pem(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
