"""The areas as an operator sees them: their states, and their waveforms."""

import cmath
from contextlib import suppress
from typing import cast

import numpy as np
from aiohttp import web
from msgspec.structs import asdict

from swingwatch.archive.errors import ArchiveUnavailable
from swingwatch.arrays import RATE_HZ, Floats
from swingwatch.gateway.api.common import (
    Problem,
    answer,
    area_of,
    areas_of,
    gateway_of,
    parameter,
    span_of,
)
from swingwatch.gateway.area_states import EXCLUSIONS
from swingwatch.gateway.waveforms import LONGEST_SPAN_S, MOST_TRACES, spread_over
from swingwatch.phasor.quality import STATE_WORDS

routes = web.RouteTableDef()

HZ_DECIMALS, MW_DECIMALS = 5, 2
NAMES_FROM_S = 4
MOST_SPELLS = 200


@routes.get("/v1/areas")
async def areas(request: web.Request) -> web.Response:
    gateway = gateway_of(request)
    record, statuses = gateway.current("window"), gateway.coordinators.areas()
    states = gateway.recent.areas.of(record) if record else {}
    rows = [
        {"area": area, "label": node.label, "machine": node.machine}
        | {"latitude_deg": node.latitude_deg, "longitude_deg": node.longitude_deg}
        | states.get(area, {"state": "unknown"})
        | (asdict(statuses[area]) if area in statuses else {})
        for area, node in sorted(gateway.areas.items())
    ]
    return answer({"window": record.window if record else None, "areas": rows})


@routes.get("/v1/areas/{area}/sensors")
async def sensors(request: web.Request) -> web.Response:
    """The area names only its faulty sensors. The others' names are in its newest samples."""
    gateway, area = gateway_of(request), area_of(request)
    status = gateway.coordinators.areas().get(area)
    if status is None or not status.connected:
        raise Problem(503, "the area is not reporting")
    ailing, names = dict(status.ailing), []
    with suppress(ArchiveUnavailable):
        now_s = int(gateway.clock.now_s())
        names = list(
            (await gateway.waveforms.read(area, now_s - NAMES_FROM_S, now_s)).station_places
        )
    is_whole = len(status.ailing) >= status.sensors - status.usable_sensors
    words = cast(dict[str, str], STATE_WORDS)
    rows = [{"name": n, "usable": False, "state": words.get(s, s)} for n, s in ailing.items()]
    rest = (
        {"usable": True, "state": "usable"} if is_whole else {"usable": False, "state": "unknown"}
    )
    return answer(
        {"sensors": rows + [{"name": name} | rest for name in names if name not in ailing]}
    )


@routes.get("/v1/areas/{area}/exclusions")
async def exclusions(request: web.Request) -> web.Response:
    digest = gateway_of(request).digest
    spells = (await digest.exclusions(area_of(request)))[:MOST_SPELLS]
    rows = [asdict(spell) | {"why": EXCLUSIONS.get(spell.reason)} for spell in spells]
    return answer({"exclusions": rows, "lacking": await digest.lacking()})


@routes.get("/v1/areas/{area}/waveforms")
async def waveforms(request: web.Request) -> web.Response:
    area, (from_s, to_s) = area_of(request), span_of(request, parameter, LONGEST_SPAN_S)
    most_stations = parameter(request, "stations", MOST_TRACES, 0, MOST_TRACES)
    most_lines = parameter(request, "lines", MOST_TRACES, 0, MOST_TRACES)
    firsts = parameter(request, "first_station", 0), parameter(request, "first_line", 0)
    if from_s == to_s:
        raise Problem(400, "to must be after from")
    read = await gateway_of(request).waveforms.read(area, from_s, to_s, *firsts)
    stations = list(read.stations_hz.items())[:most_stations]
    lines = list(read.lines_mw.items())[:most_lines]
    return answer(
        {
            "start": from_s,
            "rate_hz": RATE_HZ,
            "whole": read.is_whole,
            "frequency_hz": _listed(read.frequency_hz, HZ_DECIMALS),
            "stations": [{"name": n, "frequency_hz": _listed(v, HZ_DECIMALS)} for n, v in stations],
            "lines": [{"name": n, "mw": _listed(v, MW_DECIMALS)} for n, v in lines],
            "station_names": list(read.station_places),
            "line_names": list(read.line_places),
        }
    )


@routes.get("/v1/shape")
async def shape(request: web.Request) -> web.Response:
    gateway = gateway_of(request)
    hz, end = (
        parameter(request, "millihertz", None, 1, 500 * RATE_HZ) / 1000,
        parameter(request, "end"),
    )
    areas = spread_over(sorted(gateway.areas), areas_of(request))
    rows = [
        {"area": area, "amplitude_mhz": abs(swing), "phase_rad": cmath.phase(swing)}
        for area, swing in (await gateway.waveforms.shape(areas, hz, end)).items()
    ]
    return answer({"areas": rows})


def _listed(values: Floats, decimals: int) -> list[float]:
    """NaN becomes null in JSON."""
    return list(np.round(values, decimals).tolist())
