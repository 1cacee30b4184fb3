"""Which ambient modes may raise an alarm. An ordinary day holds faint peaks that come and go."""

from collections.abc import Sequence
from math import inf
from statistics import median

from swingwatch.alarms.findings import Finding
from swingwatch.config import GatewaySettings
from swingwatch.events.identity import band_at
from swingwatch.events.sightings import Sighting
from swingwatch.record import Mode, Record
from swingwatch.swing import WELL_DAMPED_PCT, same_swing

MAIN_MODE_SHARE = 0.75  # of the loudest ambient mode's usual amplitude

Readings = Sequence[tuple[float, list[Finding]]]  # each record's loudest mHz, and its findings


def is_main_mode(
    mode: Sighting, record: Record, earlier: Readings, settings: GatewaySettings
) -> bool:
    """It is named, has fallen, or is about as loud as the loudest usually is. One that has usually
    been well damped and surely is not now may be of any size, since a slide can be too slow for
    its record to call it a fall."""
    if mode.has_fallen or band_at(mode.frequency_hz, settings.modes):
        return True
    well_damped = sum(
        same_swing(each.frequency_hz, mode.frequency_hz)
        and (each.damping_range_pct or [0])[0] >= WELL_DAMPED_PCT
        for each in (found.sighting for _, findings in earlier for found in findings)
    )
    top_pct = (mode.damping_range_pct or (0, inf))[1]
    is_sure = mode.damping_pct is not None or top_pct < WELL_DAMPED_PCT
    if is_sure and 2 * well_damped > len(earlier):
        return True
    usual_mhz = max(median([mhz for mhz, _ in earlier] or [0]), loudest_mhz(record))
    own = (each for each in record.modes if each.frequency_hz == mode.frequency_hz)
    mhz = max([mode.size.mhz, *(_honest_mhz(each, record.hostile_budget)[1] for each in own)])
    is_comparable = len(record.modes) + len(record.withheld) > 1 or mode.damping_pct is not None
    return is_comparable and mhz >= MAIN_MODE_SHARE * usual_mhz


def loudest_mhz(record: Record) -> float:
    certified = (_honest_mhz(each, record.hostile_budget)[0] for each in record.modes)
    return max([*certified, *(each.amplitude_mhz or 0 for each in record.withheld)], default=0)


def _honest_mhz(mode: Mode, hostile: int) -> tuple[float, float]:
    """The least and the most that its amplitude would be without the liars. That is a quartile of
    the witnesses, which liars can move by some ranks either way. Its shape has those ranks."""
    sizes = sorted(filter(None, mode.shape[::2]), reverse=True)
    if len(sizes) <= hostile:
        return mode.amplitude_mhz, mode.amplitude_mhz
    stated, honest = (hostile + max(len(sizes) - n * hostile, 0) // 4 for n in (1, 2))
    scale = mode.amplitude_mhz / sizes[stated]
    return scale * sizes[min(honest + hostile, len(sizes) - 1)], scale * sizes[honest]
