"""The terminals' limits and their trends, and the routes of the call-outs."""

from typing import Annotated, Any, Literal

from aiohttp import web
from msgspec import Meta, Struct
from msgspec.structs import asdict

from swingwatch.alarms.band_sizes import name_of
from swingwatch.alarms.limits import Band
from swingwatch.config.desk import Unit
from swingwatch.gateway.alarms.call_outs import RouteState
from swingwatch.gateway.alarms.webhook import TAKEN
from swingwatch.gateway.api.access import ACCESS
from swingwatch.gateway.api.routes import Problem, Routes, Whole
from swingwatch.gateway.api.spreadsheets import encode_rows, utc
from swingwatch.gateway.history.band_trends import KEPT_DAYS, Period
from swingwatch.gateway.history.digest import PERIOD_S
from swingwatch.gateway.service import Gateway
from swingwatch.phasor.names import folded, shown

routes = Routes()

Days = Annotated[float, Meta(gt=0, le=KEPT_DAYS)]
COLUMNS = ("start_utc", "area", "terminal", "from_hz", "to_hz", "unit")
FIGURES = ("watched_s", "over_s", "mean", "largest")


class Watch(Struct, kw_only=True):
    """A limit, and its terminal's size now. Sizes are their area's own word."""

    area: int
    terminal: str
    from_hz: float
    to_hz: float
    unit: Unit
    alert: float | None
    emergency: float | None
    state: Literal["unwatched", "within", "alert", "emergency"]  # by this one size
    size: float | None
    frequency_hz: float | None  # of its largest tone
    up_to_hz: float | None  # that its samples can show


class Trend(Watch, kw_only=True):
    periods: list[Period]  # those that this gateway knows to have been watched


@routes.add("/v1/limits", {"limits": [Watch]})
async def limits(gateway: Gateway) -> object:
    """Each terminal's own limits, with its size now."""
    return {"limits": [Watch(**_now(gateway, band)) for band in gateway.alarms.terminals.bands()]}


@routes.add("/v1/limits/trend", {"start": int, "end": int, "step_s": int, "limits": [Trend]})
async def trend(gateway: Gateway, area: Whole, terminal: str, days: Days = 1) -> object:
    """One terminal's size in each of its bands, for each ten minutes of so many days."""
    end = int(gateway.clock.now_s())
    found = await _trends(gateway, area, terminal, start := end - int(days * 86_400), end)
    return {"start": start, "end": end, "step_s": PERIOD_S, "limits": found}


@routes.add("/v1/limits/trend.csv", "text/csv", at_once=2)
async def trend_table(gateway: Gateway, area: Whole, terminal: str, days: Days = 1) -> object:
    """The same, with a row for each band and period."""
    end = int(gateway.clock.now_s())
    rows = [
        (utc(p.start), *(getattr(t, name) for name in COLUMNS[1:]), *_figures(p))
        for t in await _trends(gateway, area, terminal, end - int(days * 86_400), end)
        for p in t.periods
    ]
    body = encode_rows([COLUMNS + FIGURES, *rows], "utf-8-sig")
    headers = {"Content-Disposition": 'attachment; filename="trend.csv"'}
    return web.Response(body=body, content_type="text/csv", headers=headers)


@routes.add("/v1/routes", {"routes": [RouteState]})
async def call_outs(gateway: Gateway) -> object:
    """Each route of the call-outs, with what waits for it, and why it fails if it does."""
    await gateway.alarms.log.refresh()
    return {"routes": gateway.alarms.call_outs.states()}


@routes.add("/v1/routes/{name}/test", {"taken": bool}, "POST", at_once=1)
async def try_out(gateway: Gateway, request: web.Request, name: str) -> object:
    """Sends one route an advisory that says that it is a test. The answer is 502 if that fails."""
    with request.app[ACCESS].operator(request) as operator:
        if (outcome := await gateway.alarms.call_outs.try_out(name, operator)) is None:
            raise Problem(404, f"there is no route {shown(name)}")
        if outcome.status not in TAKEN:
            raise Problem(502, f"the route did not take the test: {outcome.trouble}")
    return {"taken": True}


async def _trends(gateway: Gateway, area: int, terminal: str, start: int, end: int) -> list[Trend]:
    place, bands = (area, folded(terminal)), gateway.alarms.terminals.bands()
    if not (own := [b for b in bands if (b.limit.area, folded(b.limit.terminal)) == place]):
        raise Problem(404, f"area {area} has no limit for a terminal {shown(terminal)}")
    read = gateway.band_trends.read
    return [
        Trend(**_now(gateway, b), periods=await read(name_of(b.limit), start, end)) for b in own
    ]


def _figures(period: Period) -> list[float]:
    return [round(getattr(period, name), 3) for name in FIGURES]


def _now(gateway: Gateway, band: Band) -> dict[str, Any]:
    size = band.newest(gateway.clock.now_s())
    level = size and band.level(size)
    return asdict(band.limit) | {
        "state": "unwatched" if level is None else level.word if level else "within",
        "size": size and round(size.size, 3),
        "frequency_hz": round(size.tones[0][0], 3) if size and size.tones else None,
        "up_to_hz": size and size.up_to_hz,
    }
