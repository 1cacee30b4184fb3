"""The areas as an operator sees them: their states, and their waveforms."""

import numpy as np
from aiohttp import web
from msgspec.structs import asdict

from swingwatch.arrays import RATE_HZ, Floats
from swingwatch.gateway.api.common import Problem, answer, area_of, gateway_of, parameter, span_of
from swingwatch.gateway.waveforms import LONGEST_SPAN_S, MOST_TRACES

routes = web.RouteTableDef()

HZ_DECIMALS, MW_DECIMALS = 5, 2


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


@routes.get("/v1/areas/{area}/waveforms")
async def waveforms(request: web.Request) -> web.Response:
    area, (from_s, to_s) = area_of(request), span_of(request, parameter, LONGEST_SPAN_S)
    most_stations = parameter(request, "stations", MOST_TRACES, 0, MOST_TRACES)
    if from_s == to_s:
        raise Problem(400, "to must be after from")
    read = await gateway_of(request).waveforms.read(area, from_s, to_s)
    stations = list(read.stations_hz.items())[:most_stations]
    return answer(
        {
            "start": from_s,
            "rate_hz": RATE_HZ,
            "whole": read.is_whole,
            "frequency_hz": _listed(read.frequency_hz, HZ_DECIMALS),
            "stations": [{"name": n, "frequency_hz": _listed(v, HZ_DECIMALS)} for n, v in stations],
            "lines": [{"name": n, "mw": _listed(v, MW_DECIMALS)} for n, v in read.lines_mw.items()],
        }
    )


def _listed(values: Floats, decimals: int) -> list[float]:
    """NaN becomes null in JSON."""
    return list(np.round(values, decimals).tolist())
