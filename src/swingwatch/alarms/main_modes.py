"""Which ambient modes may raise an alarm. An ordinary day holds faint peaks that come and go."""

from collections.abc import Sequence
from math import inf
from statistics import median

from swingwatch.alarms.findings import Finding
from swingwatch.alarms.rules import AMBIENT_LASTS_S
from swingwatch.config import GatewaySettings
from swingwatch.events.identity import band_at
from swingwatch.events.sightings import Sighting
from swingwatch.record import Mode, Record
from swingwatch.signals.swing import WELL_DAMPED_PCT, same_swing, steady_low_pct

MAIN_MODE_SHARE = 0.75  # of the loudest ambient mode's usual amplitude

Readings = Sequence[tuple[float, list[Finding]]]  # each record's loudest mHz, and its findings


def is_main_mode(
    mode: Sighting, record: Record, earlier: Readings, settings: GatewaySettings
) -> bool:
    """It is certified, is named, has fallen, or is about as loud as the loudest usually is.

    A range that is wholly poor also counts at any size if the mode has mostly had a figure of
    late, since figures come and go. So it does if the mode has usually been well damped, since a
    slide can be too slow for its record to call it a fall.
    """
    is_certified = mode.damping_pct is not None
    if is_certified or mode.has_fallen or band_at(mode.frequency_hz, settings.modes):
        return True
    if (mode.damping_range_pct or (0, inf))[1] < WELL_DAMPED_PCT:
        seen = (found.sighting for _, findings in earlier for found in findings)
        own = [each for each in seen if same_swing(each.frequency_hz, mode.frequency_hz)]
        lows = (steady_low_pct(each.damping_pct, each.damping_range_pct or (0, 0)) for each in own)
        well_damped = sum(low_pct >= WELL_DAMPED_PCT for low_pct in lows)
        figures = [each.damping_pct for each in own if mode.end - each.end <= AMBIENT_LASTS_S]
        if 2 * well_damped > len(earlier) or 2 * figures.count(None) < len(figures):
            return True
    usual_mhz = max(median([mhz for mhz, _ in earlier] or [0]), loudest_mhz(record))
    is_comparable = len(record.modes) + len(record.withheld) > 1
    return is_comparable and mode.size.mhz >= MAIN_MODE_SHARE * usual_mhz


def loudest_mhz(record: Record) -> float:
    certified = (_least_honest_mhz(each, record.hostile_budget) for each in record.modes)
    return max([*certified, *(each.amplitude_mhz or 0 for each in record.withheld)], default=0)


def _least_honest_mhz(mode: Mode, hostile: int) -> float:
    """The least that its amplitude would be without the liars. That is a quartile of the
    witnesses, which liars can raise by some ranks. Its shape has those ranks."""
    sizes = sorted(filter(None, mode.shape[::2]), reverse=True)
    if len(sizes) <= hostile:
        return mode.amplitude_mhz
    stated, honest = (hostile + max(len(sizes) - n * hostile, 0) // 4 for n in (1, 2))
    return mode.amplitude_mhz / sizes[stated] * sizes[min(honest + hostile, len(sizes) - 1)]
