"""What a report is made from, and which span and areas of an event it covers."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from swingwatch.arrays import Complexes
from swingwatch.config import GatewaySettings
from swingwatch.events import Event
from swingwatch.gateway.alarms.alarm import AlarmEvent
from swingwatch.gateway.waveforms import LONGEST_SPAN_S, Waveforms, spread_over
from swingwatch.record import Mode, Withheld

BEFORE_S, AFTER_S = 50, 20
STORED_WITHIN_S = 2


class WindowReading(NamedTuple):
    end: int
    mode: Mode | None
    withheld: Withheld | None


@dataclass
class Material:
    event: Event
    from_s: int
    to_s: int
    readings: list[WindowReading]
    waveforms: list[Waveforms]  # of the first few areas, over the whole span
    at_peak: dict[int, complex]  # the shape from raw samples, if no window certified one
    alarms: list[AlarmEvent]
    names: dict[int, str]
    area_ids: list[int]
    settings: GatewaySettings  # with the thresholds of its own band
    gateway: str
    made_at: float


def span_shown(event: Event, now_s: float) -> tuple[int, int]:
    """The whole event or, of a long one, the part around its peak."""
    to_s = int(now_s) - STORED_WITHIN_S
    to_s = max(event.peak_at, to_s if event.end is None else min(to_s, event.end + AFTER_S))
    around_peak_s = min(event.peak_at - LONGEST_SPAN_S // 2, to_s - LONGEST_SPAN_S)
    from_s = max(0, event.start - BEFORE_S, around_peak_s)
    return from_s, min(to_s, from_s + LONGEST_SPAN_S)


def most_precise_mode(readings: Sequence[WindowReading]) -> Mode | None:
    modes = (each.mode for each in readings if each.mode and each.mode.shape)
    return min(modes, key=lambda mode: mode.standard_error_pct, default=None)


def shape_of(mode: Mode) -> Complexes:
    size, phase = np.frombuffer(mode.shape, np.uint8).reshape(-1, 2).T
    return np.asarray(size / 255 * np.exp(2j * np.pi * phase / 256))


def areas_of_interest(
    event: Event, readings: Sequence[WindowReading], roster: list[int]
) -> list[int]:
    """Its source, the two ends of its mode, where it is largest, and a spread of the rest."""
    ends: list[int] = []
    if (mode := most_precise_mode(readings)) and len(mode.shape) == 2 * len(roster):
        phasors = shape_of(mode)
        along = (phasors * phasors[np.abs(phasors).argmax()].conjugate()).real
        ends = [roster[along.argmax()], roster[along.argmin()]]
    return spread_over(roster, [*event.source_areas[:1], *ends, *event.areas])
