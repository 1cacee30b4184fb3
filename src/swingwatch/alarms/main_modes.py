"""Which ambient modes may raise an alarm. An ordinary day holds faint peaks that come and go."""

from collections.abc import Sequence
from math import inf, sqrt
from statistics import median

from swingwatch.alarms.findings import Finding
from swingwatch.alarms.rules import AMBIENT_LASTS_S, MARGIN_PCT
from swingwatch.config import GatewaySettings
from swingwatch.events.identity import band_at
from swingwatch.events.sightings import Sighting
from swingwatch.record import Mode, Record
from swingwatch.signals.swing import POORLY_DAMPED_PCT, WELL_DAMPED_PCT, same_swing

MAIN_MODE_SHARE = 0.75  # of the loudest ambient mode's usual amplitude
WELL_RECORDS = 8  # among twice as many in a row, for a mode to have been well damped

Readings = Sequence[tuple[float, list[Finding]]]  # each record's loudest mHz, and its findings


def is_main_mode(
    mode: Sighting, record: Record, earlier: Readings, settings: GatewaySettings
) -> bool:
    """It is certified, is named, has fallen, or is about as loud as the loudest usually is.

    A range that is wholly poor also counts at any size if the mode has mostly had a figure of
    late, since figures come and go.
    """
    hz = mode.frequency_hz
    own = [[f for f in found if same_swing(f.sighting.frequency_hz, hz)] for _, found in earlier]
    if mode.damping_pct is not None or has_fallen(mode, own) or band_at(hz, settings.modes):
        return True
    if (mode.damping_range_pct or (0, inf))[1] < WELL_DAMPED_PCT:
        late = (f for found in own for f in found if mode.end - f.end <= AMBIENT_LASTS_S)
        figures = [each.sighting.damping_pct for each in late if not each.is_open]
        if 2 * figures.count(None) < len(figures):
            return True
    usual_mhz = max(median([mhz for mhz, _ in earlier] or [0]), loudest_mhz(record))
    is_comparable = len(record.modes) + len(record.withheld) > 1
    return is_comparable and mode.size.mhz >= MAIN_MODE_SHARE * usual_mhz


def has_fallen(mode: Sighting, earlier: Sequence[list[Finding]]) -> bool:
    """`earlier` has each ambient record's findings at the mode's frequency.

    The votes can miss a fall, if it was slow or came soon after the first samples. So a mode that
    warns has also fallen if the records once had it as well damped, and not only now and then.
    """
    warns = mode.may_be_poorly_damped or (mode.damping_range_pct or (0, inf))[1] < WELL_DAMPED_PCT
    if mode.has_fallen or not warns:
        return mode.has_fallen
    were_well = [any(map(_reads_well, found)) for found in earlier]
    runs = (were_well[at : at + 2 * WELL_RECORDS] for at in range(len(were_well)))
    return any(sum(run) >= WELL_RECORDS for run in runs)


def _reads_well(found: Finding) -> bool:
    """The ranges of the first minutes are too wide to lie wholly over 5%."""
    low_pct, high_pct = found.sighting.damping_range_pct or (0, 0)
    return low_pct >= POORLY_DAMPED_PCT and sqrt(low_pct * high_pct) > WELL_DAMPED_PCT + MARGIN_PCT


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
