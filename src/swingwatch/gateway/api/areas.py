"""Areas' raw samples: as files, as waveforms, and as the shape of a swing."""

import cmath
from contextlib import suppress
from functools import partial
from typing import Annotated
from urllib.parse import quote

import numpy as np
from aiohttp import web
from msgspec import Meta

from swingwatch.archive.errors import ArchiveUnavailable
from swingwatch.archive.export import Format
from swingwatch.archive.placement import fewest_machines
from swingwatch.archive.readers import acknowledged_by
from swingwatch.arrays import RATE_HZ, Floats
from swingwatch.config.halves import Side
from swingwatch.gateway import replays
from swingwatch.gateway.api.downloads import download
from swingwatch.gateway.api.routes import (
    AreaList,
    Instant,
    Problem,
    Routes,
    Second,
    Whole,
    check_span,
    stored_areas,
)
from swingwatch.gateway.service import Gateway
from swingwatch.gateway.waveforms import LONGEST_SPAN_S, MOST_TRACES, TOPS_HZ, spread_over

routes = Routes()

LONGEST_EXPORT_S = 24 * 3600
RANGES_S = 20.0  # of the processor's time, to gather an area's ranges
UNREAD_HEADER, UNREAD_CHARS = "Swingwatch-Unread-Streams", 200  # of a name, which an area chooses
UNREAD_NAMED = 10
REMARKS_HEADER, REMARKS_BYTES = "Swingwatch-Remarks", 700  # a proxy may allow 4 kB of headers
FORMATS: dict[Format, tuple[str, str]] = {  # suffix, content type
    "c37": ("c37", "application/octet-stream"),
    "csv": ("csv", "text/csv"),
    "comtrade": ("zip", "application/zip"),
}
HZ_DECIMALS, MW_DECIMALS, KV_DECIMALS = 5, 2, 4
SAMPLES = [float | None]
WAVEFORMS = {
    "start": int,
    "rate_hz": int,
    "whole": bool,
    "frequency_hz": SAMPLES,
    "stations": [{"name": str, "frequency_hz": SAMPLES, "voltage_kv": SAMPLES}],
    "lines": [{"name": str, "mw": SAMPLES, "mvar": SAMPLES}],
    "station_names": [str],
    "line_names": [str],
}
Traces = Annotated[int, Meta(ge=0, le=MOST_TRACES)]


@routes.add(
    "/v1/areas/{area}/acknowledged",
    {"ranges": [[float]], "streams": dict[str, list[list[float]]], "machines": int},
)
async def acknowledged(gateway: Gateway, area: Whole) -> object:
    """The half-open spans of raw samples that are promised for 24 h. `ranges` are those of all the
    area's streams, and `streams` has each one's further spans. At least `machines` machines hold
    each. If that is 1, they may not survive the loss of its disk."""
    await stored_areas(gateway, [area])
    shown = await gateway.readers.read(area, partial(acknowledged_by, area), RANGES_S)
    machines = fewest_machines(gateway.context.config)
    return {"ranges": shown.ranges, "streams": shown.streams, "machines": machines}


@routes.add("/v1/areas/{area}/samples", "application/octet-stream", at_once=None)
async def samples(
    gateway: Gateway,
    request: web.Request,
    area: Whole,
    from_: Instant,
    to: Instant,
    format: Format = "c37",
    quarantined: Annotated[int, Meta(ge=0, le=1)] = 0,
    half: Side | None = None,
) -> object:
    """Up to 24 h of raw samples in [from, to): C37.118 frames, CSV, or COMTRADE in a zip file.
    The header Swingwatch-Unread-Streams names streams with frames whose layout is in doubt.
    Swingwatch-Remarks says what the file lacks, or rests on one half of a pair for.
    `quarantined=1` gives the frames with absurd timestamps instead. `half` gives only what that
    machine had, of an area with a standby."""
    check_span(from_, to, LONGEST_EXPORT_S)
    await stored_areas(gateway, [area])
    if quarantined and format != "c37":
        raise Problem(400, "quarantined frames have no place in time, so the format must be c37")
    suffix, content_type = FORMATS[format]
    headers: dict[str, str] = {}

    def note(noted: replays.Noted) -> None:
        doubted, lines = noted
        if (unread := doubted[:UNREAD_NAMED]) and not quarantined:
            headers[UNREAD_HEADER] = ", ".join(quote(name)[:UNREAD_CHARS] for name in unread)
        if lines and not quarantined:
            headers[REMARKS_HEADER] = quote(_shortened(lines), " ,:[)'/")

    chunks = replays.one_area(
        gateway.readers, gateway.spools, area, (from_, to), format, bool(quarantined), half, note
    )
    name = f"area-{area}-{from_:.15g}-{to:.15g}.{suffix}"
    return await download(request, name, content_type, chunks, headers)


def _shortened(lines: list[str]) -> str:
    text = "; ".join(lines).encode()
    more = f"... ({len(lines)} remarks in all)" * (len(text) > REMARKS_BYTES)
    return text[:REMARKS_BYTES].decode(errors="ignore") + more


@routes.add("/v1/samples", "application/zip", at_once=None)
async def many_samples(
    gateway: Gateway,
    request: web.Request,
    from_: Instant,
    to: Instant,
    areas: AreaList | None = None,
    format: Format = "c37",
) -> object:
    """Up to 24 h of raw samples of those areas, or of all, as a zip file. In it, replay.json lists
    each area's files, and names any spans that are missing."""
    check_span(from_, to, LONGEST_EXPORT_S)
    chosen = await stored_areas(gateway, areas.split(",") if areas else sorted(gateway.areas))
    if not areas:
        with suppress(ArchiveUnavailable):  # replay.json then gives that doubt for every area
            chosen = await gateway.archive.areas()
    chunks = replays.many_areas(gateway.readers, gateway.spools, chosen, (from_, to), format)
    return await download(request, f"areas-{from_:.15g}-{to:.15g}.zip", "application/zip", chunks)


@routes.add("/v1/areas/{area}/waveforms", WAVEFORMS, at_once=4)
async def waveforms(
    gateway: Gateway,
    area: Whole,
    from_: Second,
    to: Second,
    first_station: Whole = 0,
    stations: Traces = MOST_TRACES,
    first_line: Whole = 0,
    lines: Traces = MOST_TRACES,
    rate_hz: Whole = RATE_HZ,
) -> object:
    """Up to 600 s of an area's frequency, voltage and line flows in [from, to), with null where
    there is no good sample. `first_station` and `first_line` are places in the lists of names.
    A fast swing needs a `rate_hz` of 60, 120 or 240, and the longest span shrinks to match."""
    await stored_areas(gateway, [area])
    if rate_hz not in TOPS_HZ:
        raise Problem(400, f"rate_hz must be one of {', '.join(map(str, TOPS_HZ))}")
    longest_s = LONGEST_SPAN_S * RATE_HZ // rate_hz
    if not 0 < to - from_ <= longest_s:
        raise Problem(400, f"to must be from 1 to {longest_s} s after from")
    read = await gateway.waveforms.read(area, from_, to, first_station, first_line, rate_hz)
    kv, mvar = read.stations_kv.kept, read.lines_mvar.kept
    return {
        "start": from_,
        "rate_hz": rate_hz,
        "whole": read.is_whole,
        "frequency_hz": _listed(read.frequency_hz, HZ_DECIMALS),
        "stations": [
            {
                "name": n,
                "frequency_hz": _listed(v, HZ_DECIMALS),
                "voltage_kv": _listed(kv[n], KV_DECIMALS),
            }
            for n, v in list(read.stations_hz.kept.items())[:stations]
        ],
        "lines": [
            {"name": n, "mw": _listed(v, MW_DECIMALS), "mvar": _listed(mvar[n], MW_DECIMALS)}
            for n, v in list(read.lines_mw.kept.items())[:lines]
        ],
        "station_names": list(read.stations_hz.places),
        "line_names": list(read.lines_mw.places),
    }


@routes.add(
    "/v1/shape",
    {"areas": [{"area": int, "amplitude_mhz": float, "phase_rad": float}], "unread": [int]},
)
async def shape(
    gateway: Gateway,
    millihertz: Annotated[int, Meta(ge=1, le=120_000)],
    end: Second,
    areas: AreaList,
) -> object:
    """The amplitude and phase of a swing in up to 16 areas, from one window's raw samples. The
    first 8 of `areas` are among them. It is not certified. `unread` has those whose samples
    could not be read."""
    chosen = spread_over(sorted(gateway.areas), await stored_areas(gateway, areas.split(",")))
    swings = await gateway.waveforms.shape(chosen, millihertz / 1000, end)
    rows = [
        {"area": area, "amplitude_mhz": abs(swing), "phase_rad": cmath.phase(swing)}
        for area, swing in swings.items()
    ]
    return {"areas": rows, "unread": [area for area in chosen if area not in swings]}


def _listed(values: Floats, decimals: int) -> list[float]:
    """NaN becomes null in JSON."""
    return list(np.round(values, decimals).tolist())
