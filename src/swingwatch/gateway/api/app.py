"""Routes, headers and errors, and the server that listens."""

import asyncio
import logging
from functools import partial
from pathlib import Path

from aiohttp import web
from aiohttp.typedefs import Handler

from swingwatch.archive.errors import ArchiveUnavailable, MissingSpans
from swingwatch.errors import UserError
from swingwatch.gateway.api import (
    alarms,
    areas,
    baselines,
    events,
    metrics,
    overview,
    roster,
    spreadsheets,
    stream,
    windows,
)
from swingwatch.gateway.api.access import ACCESS, CONSOLE_PREFIX, Access
from swingwatch.gateway.api.downloads import DOWNLOADS, Downloads
from swingwatch.gateway.api.openapi import describe
from swingwatch.gateway.api.routes import GATEWAY, Problem, answer, handle
from swingwatch.gateway.history.database import DiskTrouble
from swingwatch.gateway.history.event_index import Behind
from swingwatch.gateway.report.reporter import Busy
from swingwatch.gateway.service import Gateway
from swingwatch.ledger.client import BrokenChain, Unavailable

log = logging.getLogger(__name__)

CONSOLE = Path(__file__).parent.parent / "console"
HEADERS = {
    "Cache-Control": "no-store",
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
        " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
        " require-trusted-types-for 'script'"
    ),
    "Referrer-Policy": "no-referrer",
    "Server": "swingwatch",
    "X-Content-Type-Options": "nosniff",
}
MODULES = stream, windows, areas, roster, overview, alarms, events, baselines, spreadsheets, metrics
ROUTES = [route for module in MODULES for route in module.routes]
BACKLOG = 2048
IDLE_S = 75.0
SHUTDOWN_S = 0.2


def make_app(gateway: Gateway, access: Access) -> web.Application:
    app = web.Application(middlewares=[_guard], client_max_size=4096)
    app[GATEWAY], app[ACCESS], app[DOWNLOADS] = gateway, access, Downloads()
    for route in ROUTES:
        # Streams, downloads and reports are too costly to make for a HEAD request.
        is_cheap = route.gives == metrics.CONTENT_TYPE or not isinstance(route.gives, str)
        for method in ("GET", "HEAD") if route.method == "GET" and is_cheap else (route.method,):
            app.router.add_route(method, route.path, partial(handle, route))
    app.router.add_get("/openapi.json", partial(_description, describe(ROUTES)))
    app.router.add_get("/", _console)
    app.router.add_static(CONSOLE_PREFIX, CONSOLE)
    app.on_response_prepare.append(_add_headers)
    return app


async def serve(gateway: Gateway) -> None:
    """Runs until it is cancelled."""
    access, port = Access(gateway.context), gateway.context.node.port
    runner = web.AppRunner(
        make_app(gateway, access),
        access_log=None,
        handler_cancellation=True,
        keepalive_timeout=IDLE_S,
        shutdown_timeout=SHUTDOWN_S,
    )
    await runner.setup()
    working = asyncio.create_task(gateway.run())
    try:
        await gateway.feed.first_look()
        site = web.TCPSite(runner, access.host, port, ssl_context=access.tls, backlog=BACKLOG)
        await site.start()
        log.info("serving %s", site.name)
        await working
    finally:
        working.cancel()
        gateway.feed.subscribers.disconnect_all()
        await runner.cleanup()
        await asyncio.wait([working])


async def _description(description: object, request: web.Request) -> web.Response:
    return answer(description)


async def _console(request: web.Request) -> web.FileResponse:
    return web.FileResponse(CONSOLE / "index.html")


async def _add_headers(request: web.Request, response: web.StreamResponse) -> None:
    for name, value in HEADERS.items():
        if name == "Server" or name not in response.headers:
            response.headers[name] = value
    if response.status == 401:
        response.headers["WWW-Authenticate"] = "Bearer"
    elif response.status == 503:
        response.headers["Retry-After"] = "1"


@web.middleware
async def _guard(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        request.app[ACCESS].check_read(request)
        return await handler(request)
    except Problem as problem:
        return answer({"error": str(problem)}, problem.status)
    except Unavailable:
        return answer({"error": "this gateway cannot reach the ledger, so it cannot know"}, 503)
    except (ArchiveUnavailable, MissingSpans, BrokenChain, Behind, Busy, DiskTrouble) as error:
        return answer({"error": str(error)}, 503)
    except UserError as error:
        return answer({"error": str(error)}, 422)
    except ConnectionError:
        if request.transport is not None and not request.transport.is_closing():
            raise
        return answer({"error": "the client has gone"}, 499)
    except web.HTTPClientError as error:
        return answer({"error": error.reason.lower()}, error.status)
