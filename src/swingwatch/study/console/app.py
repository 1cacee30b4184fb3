"""The server. It has no sign-in, so it listens on loopback only."""

import asyncio
from collections.abc import Callable
from pathlib import Path
from typing import cast

from aiohttp import web
from aiohttp.typedefs import Handler

from swingwatch.gateway.api.access import host_named_in
from swingwatch.gateway.api.app import HEADERS, ROUTES, SHUTDOWN_S, add_routes, explain
from swingwatch.gateway.api.downloads import DOWNLOADS, Downloads
from swingwatch.gateway.api.routes import GATEWAY, answer
from swingwatch.gateway.service import Gateway
from swingwatch.net.addresses import is_loopback
from swingwatch.study.console.routes import routes
from swingwatch.study.console.stand_in import StandIn
from swingwatch.study.saved import SavedStudy

HOST = "127.0.0.1"
# A gateway's own routes. None of them tells of the present, so no client can take a study for live.
SHARED = (
    "/v1/events",
    "/v1/events/{id}",
    "/v1/events/{id}/report",
    "/v1/windows",
    "/v1/export.csv",
    "/v1/alarms/log.csv",
    "/v1/areas/{area}/waveforms",
)


def make_app(study: SavedStudy, files: Path | None = None) -> web.Application:
    app = web.Application(middlewares=[_guard, explain], client_max_size=4096)
    app[GATEWAY] = cast(Gateway, StandIn(study, files or Path(study.contents.folder)))
    app[DOWNLOADS] = Downloads()
    add_routes(app, [*routes, *(route for route in ROUTES if route.path in SHARED)])
    app.on_response_prepare.append(_add_headers)
    return app


async def serve(app: web.Application, port: int, ready: Callable[[str], None]) -> None:
    """Runs until it is cancelled."""
    runner = web.AppRunner(app, access_log=None, shutdown_timeout=SHUTDOWN_S)
    await runner.setup()
    try:
        await web.TCPSite(runner, HOST, port).start()
        ready(f"http://{HOST}:{runner.addresses[0][1]}/")
        await asyncio.Future()
    finally:
        await runner.cleanup()


async def _add_headers(request: web.Request, response: web.StreamResponse) -> None:
    for name, value in HEADERS.items():
        if name == "Server" or name not in response.headers:
            response.headers[name] = value


@web.middleware
async def _guard(request: web.Request, handler: Handler) -> web.StreamResponse:
    # A page from elsewhere could otherwise read the study by pointing its own name at loopback.
    if not is_loopback(host_named_in(request)):
        return answer({"error": "the Host must be localhost or a loopback address"}, 403)
    return await handler(request)
