"""Each mode over a day, a week, 30 days or a year, as JSON and as CSV."""

import asyncio
from collections.abc import AsyncGenerator, Iterator, Sequence

from aiohttp import web
from msgspec.structs import replace

from swingwatch.gateway.api.downloads import download
from swingwatch.gateway.api.routes import Problem, Routes, Whole
from swingwatch.gateway.api.spreadsheets import encode_rows, utc
from swingwatch.gateway.history.baselines import DAY_S, AgainstFlow, Baselines, Days, against_flow
from swingwatch.gateway.history.digest import FIGURES
from swingwatch.gateway.service import Gateway

routes = Routes()

FRESHEN_S = 0.3  # that a request for flows waits for the newest. They are worked out all the same
FLOWS = {"modes": [AgainstFlow], "unread": str | None, "lacking": [[int]]}
PARTS = ("", "least_", "most_", "usual_low_", "usual_high_")
COLUMNS = (
    *("start_utc", "start", "step_s", "mode_name", "mode_hz", "series"),
    *(part + figure for figure in FIGURES for part in PARTS),
)


@routes.add("/v1/baselines", Baselines)
async def as_json(gateway: Gateway, days: Days = 1) -> object:
    """Each mode's damping, frequency and amplitude over the last days, with its usual band."""
    read = await gateway.baselines[days]()
    return replace(read, lacking=gateway.with_unrecorded(read.lacking, days * DAY_S))


@routes.add("/v1/baselines.csv", "text/csv", at_once=None)
async def as_csv(gateway: Gateway, request: web.Request, days: Days = 1) -> object:
    """The baselines, with one row for each mode, series and step. The answer is 404 if there is
    none, and 503 while this gateway lacks part of the span."""
    read = await gateway.baselines[days]()
    if any(to_s > read.start for _, to_s in read.lacking):
        raise Problem(503, "this gateway is still reading that span from the ledger")
    if not (rows := list(_rows(read))):
        raise Problem(404, "no mode was certified in that span")

    async def chunks() -> AsyncGenerator[bytes]:
        yield await asyncio.to_thread(encode_rows, [COLUMNS, *rows], "utf-8-sig")

    return await download(request, f"baselines-{read.start}-{read.end}.csv", "text/csv", chunks())


@routes.add("/v1/flows", FLOWS, at_once=1)
async def flows(gateway: Gateway, path: str, days: Whole = 30) -> object:
    """Each mode's damping against a path's MW, for each ten minutes. The flows are the areas' own
    word, and are not certified. `unread` names a terminal that has no power just now, and
    `lacking` the spans that this gateway has yet to work out."""
    if path not in (own.name for own in gateway.settings.paths):
        raise Problem(404, "there is no such path")
    await asyncio.wait([fresh := asyncio.create_task(gateway.survey.catch_up())], timeout=FRESHEN_S)

    async def read() -> tuple[list[tuple[int, int]], list[AgainstFlow]]:
        lacking = await gateway.survey.lacking()  # first, so that no span is missing from both
        found = await gateway.survey.flows(path, int(gateway.clock.now_s()) - days * DAY_S)
        return lacking, await asyncio.to_thread(against_flow, *found, gateway.settings.modes)

    lacking, modes = await read()
    if not modes:
        is_behind = await fresh or gateway.feed.doubt() or await gateway.digest.lacking()
        lacking, modes = await read()
        if is_behind and not modes:
            raise Problem(503, "this gateway has not read all the flows and modes yet")
    return {"modes": modes, "unread": gateway.survey.unread.get(path), "lacking": lacking}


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
