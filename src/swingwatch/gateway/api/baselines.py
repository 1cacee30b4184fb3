"""Each mode over a day, a week or 30 days, as JSON and as CSV."""

import asyncio
from collections.abc import AsyncGenerator, Iterator, Sequence
from functools import partial

from aiohttp import web
from msgspec import Struct

from swingwatch.gateway.api.common import Problem, answer, choice
from swingwatch.gateway.api.downloads import download
from swingwatch.gateway.api.spreadsheets import encode_rows, utc
from swingwatch.gateway.history.baselines import DAY_S, STEP_S_BY_DAYS, Baseline, baselines
from swingwatch.gateway.history.digest import FIGURES
from swingwatch.gateway.service import Gateway
from swingwatch.gateway.shared_read import SharedRead

routes = web.RouteTableDef()

PARTS = ("", "least_", "most_", "usual_low_", "usual_high_")
COLUMNS = (
    *("start_utc", "start", "step_s", "mode_name", "mode_hz", "series"),
    *(part + figure for figure in FIGURES for part in PARTS),
)


class Baselines(Struct):
    start: int
    end: int
    step_s: int
    modes: list[Baseline]
    lacking: list[tuple[int, int]]  # spans of the month that this gateway has yet to read


READS = web.AppKey("baselines", dict[str, SharedRead[Baselines]])


@routes.get("/v1/baselines")
async def as_json(request: web.Request) -> web.Response:
    return answer(await _read(request))


@routes.get("/v1/baselines.csv", allow_head=False)
async def as_csv(request: web.Request) -> web.StreamResponse:
    read = await _read(request)
    if any(to_s > read.start for _, to_s in read.lacking):
        raise Problem(503, "this gateway is still reading that span from the ledger")
    if not (rows := list(_rows(read))):
        raise Problem(404, "no mode was certified in that span")

    async def chunks() -> AsyncGenerator[bytes]:
        yield await asyncio.to_thread(encode_rows, [COLUMNS, *rows], "utf-8-sig")

    return await download(request, f"baselines-{read.start}-{read.end}.csv", "text/csv", chunks())


def shared_reads(gateway: Gateway) -> dict[str, SharedRead[Baselines]]:
    """By their days. However many consoles ask, each span is worked out once at a time."""
    return {str(days): SharedRead(partial(_work_out, gateway, days)) for days in STEP_S_BY_DAYS}


async def _read(request: web.Request) -> Baselines:
    reads = request.app[READS]
    return await reads[choice(request, "days", tuple(reads))]()


async def _work_out(gateway: Gateway, days: int) -> Baselines:
    end, step_s = int(gateway.clock.now_s()), STEP_S_BY_DAYS[days]
    start = end - days * DAY_S
    lacking, readings = await gateway.digest.lacking(), await gateway.digest.readings()
    modes = await asyncio.to_thread(baselines, readings, gateway.settings.modes, start, step_s)
    return Baselines(start, end, step_s, modes, lacking)


def _rows(read: Baselines) -> Iterator[Sequence[object]]:
    for mode in read.modes:
        for series, history in mode.series.items():
            courses = [getattr(history, figure) for figure in FIGURES]
            for at, start in enumerate(history.starts):
                row = [utc(start), start, read.step_s, mode.name, mode.frequency_hz, series]
                for each in courses:
                    row += each.median[at], each.least[at], each.most[at]
                    row += each.usual or (None, None)
                yield row
