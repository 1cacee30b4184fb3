"""Routes, headers and errors, and the server that listens."""

import asyncio
from functools import partial
from pathlib import Path

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from swingwatch.archive.errors import ArchiveUnavailable, MissingSpans
from swingwatch.errors import UserError
from swingwatch.gateway.api import (
    alarms,
    areas,
    associations,
    baselines,
    daily,
    desk,
    events,
    metrics,
    overview,
    roster,
    shift,
    sign_in,
    spreadsheets,
    stream,
    windows,
)
from swingwatch.gateway.api.access import ACCESS, CONSOLE_PREFIX, Access, note
from swingwatch.gateway.api.connections import CONNECTIONS, Connections
from swingwatch.gateway.api.downloads import DOWNLOADS, Downloads
from swingwatch.gateway.api.neighbours import reduced
from swingwatch.gateway.api.openapi import describe
from swingwatch.gateway.api.routes import GATEWAY, Problem, Route, Turns, answer, handle
from swingwatch.gateway.aside import Busy
from swingwatch.gateway.ended_sessions import EndedSessions
from swingwatch.gateway.history.database import DiskTrouble
from swingwatch.gateway.history.event_index import Behind
from swingwatch.gateway.service import Gateway
from swingwatch.gateway.spools import NoRoom
from swingwatch.ledger.chain import RecordsLost
from swingwatch.ledger.client import BrokenChain, Unavailable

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
ROUTES = [
    route
    for module in (*MODULES, daily, desk, shift, sign_in, associations)
    for route in module.routes
]
LARGEST_BODY = 32 << 10  # bytes: the longest note, in any script
IDLE_S = 75.0
SHUTDOWN_S = 0.2


def make_app(gateway: Gateway, access: Access) -> web.Application:
    app = web.Application(middlewares=[_guard, explain], client_max_size=LARGEST_BODY)
    app[GATEWAY], app[ACCESS], app[DOWNLOADS] = gateway, access, Downloads()
    app[CONNECTIONS], app[events.PACKING] = Connections(), asyncio.Lock()
    add_routes(app, ROUTES)
    app.on_response_prepare.append(_add_headers)
    return app


def add_routes(app: web.Application, routes: list[Route]) -> None:
    """With their description, and the console."""
    for route in routes:
        # Streams, downloads and reports are too costly to make for a HEAD request.
        is_cheap = route.gives == metrics.CONTENT_TYPE or not isinstance(route.gives, str)
        turns = Turns(route.at_once) if route.at_once else None
        for method in ("GET", "HEAD") if route.method == "GET" and is_cheap else (route.method,):
            app.router.add_route(method, route.path, partial(handle, route, turns))
    app.router.add_get(
        "/openapi.json", partial(_description, msgspec.json.encode(describe(routes)))
    )
    names = {str(path.relative_to(CONSOLE)) for path in CONSOLE.rglob("*") if path.is_file()}
    for path in "/", CONSOLE_PREFIX + "{name:.*}":
        app.router.add_get(path, partial(_console, names))


async def serve(gateway: Gateway) -> None:
    """Runs until it is cancelled."""
    access, port = Access(gateway.context), gateway.context.node.port
    gateway.is_hidden = access.tls is not None and access.host != gateway.context.node.host
    runner = web.AppRunner(
        app := make_app(gateway, access),
        access_log=None,
        handler_cancellation=True,
        keepalive_timeout=IDLE_S,
        shutdown_timeout=SHUTDOWN_S,
    )
    await runner.setup()
    assert runner.server is not None
    jobs = gateway.run(), access.keep_ending_revoked(), sign_in.keep_ending_expired(gateway)
    ended = EndedSessions(gateway.context, gateway.feed.ledger.etcd, gateway.clock.now_s)
    working = list(
        map(asyncio.create_task, [*jobs, sign_in.keep_checking_accounts(gateway), ended.run()])
    )
    try:
        await gateway.feed.first_look()
        serving = app[CONNECTIONS].serve(runner.server, access.host, port, access.tls)
        working.append(asyncio.create_task(serving))
        await next(asyncio.as_completed(working))
    finally:
        for task in working:
            task.cancel()
        gateway.feed.subscribers.disconnect_all()
        await runner.cleanup()
        await asyncio.wait(working)


async def _description(description: bytes, request: web.Request) -> web.Response:
    return answer(description)


async def _console(names: set[str], request: web.Request) -> web.FileResponse:
    if (name := request.match_info.get("name", "index.html")) not in names:
        raise web.HTTPNotFound
    return web.FileResponse(CONSOLE / name)


async def _add_headers(request: web.Request, response: web.StreamResponse) -> None:
    for name, value in HEADERS.items():
        if name == "Server" or name not in response.headers:
            response.headers[name] = value
    if request.app[GATEWAY].settings.oidc:
        response.headers["Swingwatch-Sign-In"] = "oidc"  # so that the console offers it
    if "Content-Disposition" in response.headers:
        note(request, "download")
    if response.status == 401:
        response.headers["WWW-Authenticate"] = "Bearer"
    elif response.status == 503:
        response.headers["Retry-After"] = "1"


def _refusal(request: web.Request, problem: Problem) -> web.Response:
    if problem.status in (401, 403):
        note(request, "refusal", problem.person, why=str(problem))
    return answer({"error": str(problem)}, problem.status)


@web.middleware
async def _guard(request: web.Request, handler: Handler) -> web.StreamResponse:
    """A connection that has shown no right to read gets one answer."""
    access, connections = request.app[ACCESS], request.app[CONNECTIONS]
    try:
        with access.admitted(request) as shape:
            if is_known := access.tls is None or access.signed_in(request) is not None:
                connections.trust(request)
            response = await handler(request)
            if shape is not None:
                response = reduced(response, shape)
            if not is_known:
                response.force_close()
            return await connections.send(request, response)
    except Problem as problem:
        response = _refusal(request, problem)
        response.force_close()
        return response


@web.middleware
async def explain(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except Problem as problem:
        return _refusal(request, problem)
    except RecordsLost as error:
        return answer({"error": str(error)}, 410)
    except Unavailable:
        return answer({"error": "this gateway cannot reach the ledger, so it cannot know"}, 503)
    except (ArchiveUnavailable, MissingSpans, BrokenChain, Behind, Busy, DiskTrouble) as error:
        return answer({"error": str(error)}, 503)
    except UserError as error:
        return answer({"error": str(error)}, 507 if isinstance(error, NoRoom) else 422)
    except ConnectionError:
        if request.transport is not None and not request.transport.is_closing():
            raise
        return answer({"error": "the client has gone"}, 499)
    except web.HTTPClientError as error:
        return answer({"error": error.reason.lower()}, error.status)
