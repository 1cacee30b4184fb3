"""The findings of recent windows: each window's standing version, in the order of the windows."""

from bisect import bisect_left
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from swingwatch.arrays import WINDOW_S
from swingwatch.events.sightings import same_swing
from swingwatch.gateway.alarms.alarm import SWING_KINDS, Alarm, Kind
from swingwatch.gateway.alarms.findings import Finding
from swingwatch.record import Series, Window

REMEMBERED_RECORDS = 1200


class Assessment(NamedTuple):
    series: Series
    window: Window
    version: int
    findings: list[Finding]
    sees_grid: bool  # whatever swings is named
    is_quiet: bool
    tests_areas: bool  # an area that is not excluded has passed
    silent: Sequence[int]

    def about(self, kind: Kind, frequency_hz: float | None) -> list[Finding]:
        """For a swing, all that is found at its frequency, of whichever kind."""
        return [each for each in self.findings if same_subject(kind, frequency_hz, each)]


def same_subject(kind: Kind, frequency_hz: float | None, other: Finding) -> bool:
    if kind in SWING_KINDS and other.kind in SWING_KINDS:
        return same_swing(frequency_hz or 0.0, other.frequency_hz or 0.0)
    return kind == other.kind


def is_beside(alarm: Alarm, finding: Finding) -> bool:
    """Without a model, one window cannot tell that finding from the alarm's confirmed swing."""
    alarm_hz, found_hz = alarm.frequency_hz or 0.0, finding.frequency_hz or 0.0
    is_near = abs(alarm_hz - found_hz) <= 1 / WINDOW_S or same_swing(alarm_hz, found_hz)
    return alarm.kind in SWING_KINDS and is_near


class Evidence:
    def __init__(self) -> None:
        self._assessments: list[Assessment] = []  # oldest first

    def add(self, new: Assessment) -> bool:
        """False if a higher version of that window stands."""
        at = bisect_left(self._assessments, _place(new), key=_place)
        standing = [old for old in self._assessments[at : at + 1] if _place(old) == _place(new)]
        if any(old.version >= new.version for old in standing):
            return False
        self._assessments[at : at + len(standing)] = [new]
        del self._assessments[:-REMEMBERED_RECORDS]
        return True

    @property
    def newest_end(self) -> int:
        return self._assessments[-1].window.end

    def newest_first(self) -> Iterator[Assessment]:
        return reversed(self._assessments)


def _place(assessment: Assessment) -> tuple[int, Series]:
    return assessment.window.end, assessment.series
