"""The few numbers of each record that the picture and the story of a recording need."""

from dataclasses import dataclass, field
from typing import NamedTuple

from swingwatch.record import SAME_MODE_HZ, Record, Series, Window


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
        self.lines: list[TrendLine] = []
        self.refused: list[Window] = []
        self.clearest: Record | None = None  # the window with the largest certified swing

    def add(self, record: Record) -> None:
        for mode in record.modes:
            point = TrendPoint(
                record.window.end, mode.frequency_hz, mode.damping_pct, *mode.damping_interval_pct
            )
            self._line_for(record.series, mode.kind, point).points.append(point)
        if record.series != "window":
            return
        if not record.modes:
            self.refused.append(record.window)
        elif self.clearest is None or _swing_mhz(record) > _swing_mhz(self.clearest):
            self.clearest = record

    def _line_for(self, series: Series, kind: str, point: TrendPoint) -> TrendLine:
        def distance_hz(line: TrendLine) -> float:
            return abs(line.hz - point.frequency_hz)

        near = [
            line
            for line in self.lines
            if (line.series, line.kind) == (series, kind)
            and line.points[-1].end_s < point.end_s
            and distance_hz(line) < SAME_MODE_HZ
        ]
        if not near:
            self.lines.append(TrendLine(series, kind))
        return min(near, key=distance_hz, default=self.lines[-1])


def _swing_mhz(record: Record) -> float:
    return sum(mode.amplitude_mhz for mode in record.modes)
