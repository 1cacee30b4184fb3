"""The states of the areas and of their sensors."""

from contextlib import suppress
from typing import cast

from msgspec.structs import asdict

from swingwatch.archive.errors import ArchiveUnavailable
from swingwatch.gateway.api.routes import Problem, Routes, Whole, known_areas
from swingwatch.gateway.area_states import EXCLUSIONS
from swingwatch.gateway.history.digest import KEPT_S
from swingwatch.gateway.service import Gateway
from swingwatch.phasor.quality import STATE_WORDS
from swingwatch.record import Window

routes = Routes()

NAMES_FROM_S = 4
MOST_SPELLS = 200
SENSORS = {"sensors": [{"name": str, "usable": bool, "state": str}], "whole": bool}


@routes.add("/v1/areas", {"window": Window | None, "areas": [dict]})
async def areas(gateway: Gateway) -> object:
    """Every area's state in the newest window, since when and why, with its name, place, weight,
    clock offset and sensors."""
    record, statuses = gateway.current("window"), gateway.coordinators.areas()
    states = gateway.recent.areas.of(record) if record else {}
    rows = [
        {"area": area, "label": node.label, "machine": node.machine}
        | {"latitude_deg": node.latitude_deg, "longitude_deg": node.longitude_deg}
        | states.get(area, {"state": "unknown"})
        | (asdict(statuses[area]) if area in statuses else {})
        for area, node in sorted(gateway.areas.items())
    ]
    for row in rows:
        row.pop("band_sizes", None)  # /v1/limits has them
    return {"window": record.window if record else None, "areas": rows}


@routes.add("/v1/areas/{area}/sensors", SENSORS)
async def sensors(gateway: Gateway, area: Whole) -> object:
    """Each sensor's state, as the area itself reports it. The faulty ones come first. `whole` is
    false if some are not listed, as while the stores cannot give their names."""
    known_areas(gateway, [area])
    status = gateway.coordinators.areas().get(area)
    if status is None or not status.is_reporting:
        raise Problem(503, "the area is not reporting")
    # The area names only its faulty sensors. The others' names are in its newest samples.
    ailing, names, now_s = dict(status.ailing), {}, int(gateway.clock.now_s())
    with suppress(ArchiveUnavailable):
        names = (await gateway.waveforms.read(area, now_s - NAMES_FROM_S, now_s)).stations_hz.places
    is_whole = len(status.ailing) >= status.sensors - status.usable_sensors
    words = cast(dict[str, str], STATE_WORDS)
    rows = [{"name": n, "usable": False, "state": words.get(s, s)} for n, s in ailing.items()]
    rest = {"usable": is_whole, "state": "usable" if is_whole else "unknown"}
    rows += [{"name": name} | rest for name in names if name not in ailing]
    return {"sensors": rows, "whole": len(rows) >= status.sensors}


@routes.add("/v1/areas/{area}/exclusions", {"exclusions": [dict], "lacking": [[int]]})
async def exclusions(gateway: Gateway, area: Whole) -> object:
    """The newest 200 spells in which an area was excluded in the last 30 days, and the spans that
    this gateway has yet to read, or that have no records."""
    known_areas(gateway, [area])
    lacking = await gateway.digest.lacking()  # first, so that no span is missing from both
    spells = (await gateway.digest.exclusions(area))[:MOST_SPELLS]
    rows = [asdict(spell) | {"why": EXCLUSIONS.get(spell.reason)} for spell in spells]
    return {"exclusions": rows, "lacking": gateway.with_unrecorded(lacking, KEPT_S)}
