"""Who may reach the API, and who may change anything."""

import asyncio
import logging
import ssl
from collections.abc import Iterator
from contextlib import contextmanager
from urllib.parse import urlsplit

from aiohttp import web

from swingwatch.config import NodeContext
from swingwatch.gateway.api.routes import Problem
from swingwatch.gateway.tokens import Holder, holder_of, load_holders
from swingwatch.net.addresses import is_loopback
from swingwatch.net.tls import api_tls_context

log = logging.getLogger(__name__)

OPEN_PATHS = ("/", "/healthz", "/openapi.json")
CONSOLE_PREFIX = "/console/"
RECHECK_S = 1.0


class Access:
    """Without TLS, the API is on loopback and free to read. With it, every read needs a token."""

    def __init__(self, context: NodeContext) -> None:
        self.tls = api_tls_context(settings := context.config.gateway, context.bundle)
        context.follow(lambda: self._present(api_tls_context(settings, context.bundle)))
        self.host = context.node.host
        self._root = context.root
        self._running: dict[int, web.Request] = {}
        if not is_loopback(self.host) and not (self.tls and load_holders(context.root)):
            log.warning("listening on loopback, not %s: that needs TLS and a token", self.host)
            self.host = "127.0.0.1"

    def _present(self, newest: ssl.SSLContext | None) -> None:
        """New connections get that certificate."""
        if self.tls:
            self.tls.sni_callback = lambda connection, *_: setattr(connection, "context", newest)

    def _check_read(self, request: web.Request) -> None:
        if self.tls is None:
            # A page from elsewhere could otherwise read us by pointing its own name at loopback.
            if not is_loopback(_host_named_in(request)):
                raise Problem(403, "without TLS, the Host must be localhost or a loopback address")
        elif self.needs_token(request):
            self._holder(request)

    @contextmanager
    def admitted(self, request: web.Request) -> Iterator[None]:
        """Raises Problem, or lets the request run for as long as its token is valid."""
        self._check_read(request)
        self._running[id(request)] = request
        try:
            yield
        finally:
            del self._running[id(request)]

    async def keep_ending_revoked(self) -> None:
        while True:
            await asyncio.sleep(RECHECK_S)
            needing = (each for each in self._running.values() if self.needs_token(each))
            by_token = {each.headers.get("Authorization"): each for each in needing}
            revoked = {token for token, each in by_token.items() if not self.signed_in(each)}
            for request in self._running.values() if revoked else ():
                if request.transport and request.headers.get("Authorization") in revoked:
                    request.transport.abort()

    def needs_token(self, request: web.Request) -> bool:
        is_open = request.path in OPEN_PATHS or request.path.startswith(CONSOLE_PREFIX)
        return self.tls is not None and not is_open

    def operator(self, request: web.Request) -> str:
        """Returns the operator's name. Every attempt goes into the gateway's log."""
        try:
            if (holder := self._holder(request)).role != "operator":
                raise Problem(403, "this needs an operator's token")
        except Problem as problem:
            log.warning("refused %.200r for %s: %s", request.path_qs, request.remote, problem)
            raise
        log.info("%r at %s asks for %.200r", holder.name, request.remote, request.path_qs)
        return holder.name

    def signed_in(self, request: web.Request) -> Holder | None:
        scheme, _, token = request.headers.get("Authorization", "").partition(" ")
        return holder_of(self._root, token.strip()) if scheme.lower() == "bearer" else None

    def _holder(self, request: web.Request) -> Holder:
        holder = self.signed_in(request)
        if holder is None:
            raise Problem(401, "this needs a valid token: see `swingwatch token`")
        return holder


ACCESS = web.AppKey("access", Access)


def _host_named_in(request: web.Request) -> str:
    try:
        return urlsplit(f"//{request.headers.get('Host', 'localhost')}").hostname or ""
    except ValueError:
        return ""
