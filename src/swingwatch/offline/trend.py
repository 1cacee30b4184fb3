"""The few numbers of each record that the picture and the story of a recording need."""

from dataclasses import dataclass, field
from typing import NamedTuple

from swingwatch.gateway.identity import Tracks
from swingwatch.record import Record, Series, Window


class TrendPoint(NamedTuple):
    end_s: int
    frequency_hz: float
    damping_pct: float
    low_pct: float
    high_pct: float


@dataclass
class TrendLine:
    """One mode in one series."""

    series: Series
    kind: str
    points: list[TrendPoint] = field(default_factory=list)

    @property
    def hz(self) -> float:
        return self.points[-1].frequency_hz


class Trend:
    def __init__(self) -> None:
        self._tracks = Tracks()
        self._lines: dict[tuple[int | None, Series], TrendLine] = {}
        self.refused: list[Window] = []
        self.clearest: Record | None = None  # the window with the largest certified swing

    @property
    def lines(self) -> list[TrendLine]:
        return list(self._lines.values())

    def add(self, record: Record) -> None:
        """Modes keep their identities as they do in a gateway."""
        end, series = record.window.end, record.series
        while fix := self._tracks.next_fix(record.modes, end):
            self._tracks.apply(fix)
        for mode, mode_id in zip(
            record.modes, self._tracks.identify(record.modes, end), strict=True
        ):
            point = TrendPoint(end, mode.frequency_hz, mode.damping_pct, *mode.damping_interval_pct)
            self._lines.setdefault((mode_id, series), TrendLine(series, mode.kind)).points.append(
                point
            )
        if record.series != "window":
            return
        if not record.modes:
            self.refused.append(record.window)
        elif self.clearest is None or _swing_mhz(record) > _swing_mhz(self.clearest):
            self.clearest = record


def _swing_mhz(record: Record) -> float:
    return sum(mode.amplitude_mhz for mode in record.modes)
