"""Who may reach the API, and who may change anything."""

import asyncio
import logging
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any
from urllib.parse import urlsplit

from aiohttp import web
from msgspec.structs import replace

from swingwatch.config import NodeContext
from swingwatch.errors import UserError
from swingwatch.gateway.api.neighbours import Shape, shape_for
from swingwatch.gateway.api.routes import GATEWAY, Problem
from swingwatch.gateway.tokens import EXPIRED_READS_S, Holder, holder_of, load_holders, stamp_of
from swingwatch.net.addresses import is_loopback
from swingwatch.net.tls import api_tls_context

log = logging.getLogger(__name__)

SIGN_IN = "/v1/sign-in"
OPEN_PATHS = ("/", "/healthz", "/openapi.json", "/authority.pem", SIGN_IN, f"{SIGN_IN}/finish")
CONSOLE_PREFIX = "/console/"
RAW_SAMPLES = ("/samples", "/package")  # how the paths of such downloads end
RECHECK_S = 1.0
MOST_USES = 10_000


class Access:
    """Without TLS, the API is on loopback and free to read. With it, every read needs a token."""

    def __init__(self, context: NodeContext) -> None:
        self._context, self._settings = context, context.config.gateway
        self._presented, self._complaint = self._certificate_stamps(), ""
        self.tls = api_tls_context(settings := self._settings, context.bundle)
        context.follow(self._follow_certificate)
        self.host = context.node.host
        self._uses: set[tuple[str, str | None, float]] = set()
        self._running: dict[str, dict[int, web.Request]] = {}  # those that need a token, by token
        if not is_loopback(self.host) and not (
            self.tls and (settings.oidc or load_holders(context.root, context.bundle))
        ):
            log.warning("listening on loopback, not %s: that needs TLS and a token", self.host)
            self.host = "127.0.0.1"

    def _certificate_stamps(self) -> list[object]:
        names = self._settings.tls_certificate, self._settings.tls_key
        with suppress(OSError):  # loading them says why
            return [stamp_of(self._context.bundle / name) for name in names if name]
        return []

    def _follow_certificate(self) -> None:
        """New connections get the newest. One at an absolute path changes with no new version."""
        if not self.tls or (stamps := self._certificate_stamps()) == self._presented:
            return
        try:
            newest = api_tls_context(self._settings, self._context.bundle)
        except UserError as error:
            if str(error) != self._complaint:
                log.warning("the API keeps its old certificate: %s", error)
            self._complaint = str(error)
            return
        self._presented, self._complaint = stamps, ""
        self.tls.sni_callback = lambda connection, *_: setattr(connection, "context", newest)

    def _check_read(self, request: web.Request) -> Shape | None:
        if self.tls is None:
            # A page from elsewhere could otherwise read us by pointing its own name at loopback.
            if not is_loopback(host_named_in(request)):
                raise Problem(403, "without TLS, the Host must be localhost or a loopback address")
        elif self.needs_token(request):
            holder = self._holder(request)
            has_lapsed = holder.has_lapsed(request.app[GATEWAY].clock.now_s())
            if has_lapsed and request.path.endswith(RAW_SAMPLES):
                raise Problem(403, "your session has expired: sign in again to download samples")
            if holder.role == "neighbour":
                return shape_for(request)
        return None

    @contextmanager
    def admitted(self, request: web.Request) -> Iterator[Shape | None]:
        """Raises Problem, or lets the request run for as long as its token is valid. For a
        neighbour, it gives the shape to which the answer must be reduced."""
        shape = self._check_read(request)
        self._note_first_use(request)
        if not self.needs_token(request):
            yield shape
            return
        (own := self._running.setdefault(token := _token_in(request), {}))[id(request)] = request
        try:
            yield shape
        finally:
            del own[id(request)]
            if not own:
                del self._running[token]

    async def keep_ending_revoked(self) -> None:
        while True:
            await asyncio.sleep(RECHECK_S)
            self._follow_certificate()
            for own in self._running.values():
                if not self.signed_in(next(iter(own.values()))):
                    for transport in filter(None, (request.transport for request in own.values())):
                        transport.abort()

    def needs_token(self, request: web.Request) -> bool:
        is_open = request.path in OPEN_PATHS or request.path.startswith(CONSOLE_PREFIX)
        return self.tls is not None and not is_open

    @contextmanager
    def operator(self, request: web.Request, **parameters: object) -> Iterator[str]:
        """Gives the operator's name. The action is logged first, in case this gateway stops."""
        if (holder := self._holder(request)).role != "operator":
            raise Problem(403, "this needs an operator's token")
        given: dict[str, Any] = {k: value for k, value in parameters.items() if value is not None}
        note(request, action := request.rel_url.name, **given)
        try:
            yield holder.name
        except BaseException as error:
            outcome = "not done" if isinstance(error, Problem) else "perhaps not done"
            note(request, outcome, of=action, why=str(error) or "it was cut short", **given)
            raise

    def signed_in(self, request: web.Request) -> Holder | None:
        """A session that has expired may read for a while, until the provider is seen to be up."""
        context, now_s = self._context, request.app[GATEWAY].clock.now_s()
        if holder := holder_of(context.root, token := _token_in(request), context.bundle):
            return None if holder.has_expired(now_s) else holder
        holder = holder_of(context.data_dir, token)
        if not holder or holder.sha256 in request.app[GATEWAY].signed_out:
            return None
        if holder.has_expired(now_s - EXPIRED_READS_S):
            return None
        return replace(holder, role="viewer") if holder.has_lapsed(now_s) else holder

    def _note_first_use(self, request: web.Request) -> None:
        """A token signs in by its first use of the day from an address."""
        use = _token_in(request), request.remote, time.time() // 86400
        if use not in self._uses and self.signed_in(request):
            self._uses = {use, *self._uses} if len(self._uses) < MOST_USES else {use}
            note(request, "first use")

    def _holder(self, request: web.Request) -> Holder:
        holder = self.signed_in(request)
        if holder is None:
            raise Problem(401, "this needs a valid token: see `swingwatch token`")
        return holder


ACCESS = web.AppKey("access", Access)


def note(request: web.Request, action: str, person: str | None = None, **details: object) -> None:
    """In the security log, which also names the holder of an expired token."""
    context, token = (gateway := request.app[GATEWAY]).context, _token_in(request)
    if holder := holder_of(context.root, token, context.bundle) or holder_of(
        context.data_dir, token
    ):
        person = person or holder.name
    gateway.security.note(action, person, address=request.remote, path=request.path_qs, **details)


def _token_in(request: web.Request) -> str:
    scheme, _, token = request.headers.get("Authorization", "").partition(" ")
    return token.strip() if scheme.lower() == "bearer" else ""


def host_named_in(request: web.Request) -> str:
    try:
        return urlsplit(f"//{request.headers.get('Host', 'localhost')}").hostname or ""
    except ValueError:
        return ""
