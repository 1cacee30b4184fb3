"""What a report is made from, and which span and areas of an event it covers."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass

import numpy as np

from swingwatch.alarms.alarm import Alarm, AlarmEvent
from swingwatch.alarms.shift import Deed
from swingwatch.arrays import RATE_HZ
from swingwatch.config import GatewaySettings, NodeContext
from swingwatch.events import Event
from swingwatch.gateway.history.digest import Readings
from swingwatch.gateway.waveforms import LONGEST_SPAN_S, Waveforms, spread_over
from swingwatch.record import Mode, Record, Series

BEFORE_S, AFTER_S = 50, 20
STORED_WITHIN_S = 2


@dataclass
class Material:
    event: Event
    from_s: int
    to_s: int
    modes: dict[int, Mode]  # what each window's highest version says of it, by the window's end
    ranges_pct: dict[int, tuple[float, float]]  # the same, where it was withheld
    shape: dict[int, complex]  # by area
    is_shape_fitted: bool  # or else it comes from the raw samples at its peak
    waveforms: list[Waveforms]  # of the first few areas, over the whole span
    alarms: list[AlarmEvent]
    notes: list[Deed] | None  # on the event and on its alarms. None if the log cannot be read
    names: dict[int, str]
    settings: GatewaySettings  # with the thresholds of its own band
    gateway: str
    made_at: float


@dataclass
class Day:
    """What the daily report is made from."""

    title: str
    from_s: int
    to_s: int
    notes: list[tuple[str, str]]
    readings: Readings  # of the month up to its end
    events: list[Event]
    alarms: list[AlarmEvent]
    context: NodeContext
    lists_pmus: bool = True  # a study has no looks at them


def dampings_told(
    events: Iterable[Event], alarms: Iterable[AlarmEvent]
) -> Iterator[tuple[int, Series, float, float]]:
    """The time, series, Hz and % of each certified damping in these. A period's median would hide
    one poor ringdown between two healthy ones."""
    told: list[Event | Alarm] = [*events, *(each.alarm for each in alarms)]
    for each in told:
        if each.frequency_hz and each.damping_pct is not None and each.describes_until:
            yield int(each.describes_until), each.series, each.frequency_hz, each.damping_pct


def span_shown(event: Event, now_s: float, rate: int = RATE_HZ) -> tuple[int, int]:
    """A report shows the whole event or, of a long one, the part around its peak."""
    to_s, longest_s = int(now_s) - STORED_WITHIN_S, LONGEST_SPAN_S * RATE_HZ // rate
    to_s = max(event.peak_at, to_s if event.end is None else min(to_s, event.end + AFTER_S))
    around_peak_s = min(event.peak_at - longest_s // 2, to_s - longest_s)
    from_s = max(0, event.start - BEFORE_S, around_peak_s)
    return from_s, min(to_s, from_s + longest_s)


def areas_of(record: Record) -> list[int]:
    """The cluster's areas at its time, in the order of its shapes."""
    return sorted({*record.contributing, *record.silent, *(each.area for each in record.excluded)})


def fitted_shape(modes: Iterable[tuple[Mode, list[int]]]) -> dict[int, complex]:
    """Each area's phasor in the most precise of these estimates, which come with their records'
    areas. It is empty if none has one."""
    if not (shaped := [(mode, own) for mode, own in modes if len(mode.shape) == 2 * len(own)]):
        return {}
    mode, roster = min(shaped, key=lambda each: each[0].standard_error_pct)
    size, phase = np.frombuffer(mode.shape, np.uint8).reshape(-1, 2).T
    phasors = size / 255 * np.exp(2j * np.pi * phase / 256)
    return {area: each for area, each in zip(roster, phasors.tolist(), strict=True) if each}


def areas_of_interest(event: Event, shape: dict[int, complex], roster: list[int]) -> list[int]:
    """Its source comes first, then its mode's two ends, where it is largest, and other areas."""
    largest = max(shape.values(), key=abs, default=1)
    along = sorted(shape, key=lambda area: (shape[area] / largest).real)
    return spread_over(roster, [*event.source_areas[:1], *along[-1:], *along[:1], *event.areas])
