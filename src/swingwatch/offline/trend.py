"""Each mode's estimates through a recording, for its picture and its summary."""

from collections import defaultdict

from msgspec.structs import replace

from swingwatch.events.identity import Tracks
from swingwatch.record import Mode, Record, Series


class Trend:
    def __init__(self) -> None:
        self._tracks = Tracks()
        # For each mode and series, its estimates by their windows' ends.
        self.lines: dict[tuple[int | None, Series], dict[int, Mode]] = defaultdict(dict)
        self.refused_ends: list[int] = []
        self.clearest: Record | None = None  # the window with the largest certified swing

    def add(self, record: Record) -> None:
        """Modes keep their numbers as they do in a gateway."""
        end, modes = record.window.end, record.modes
        while fix := self._tracks.next_fix(modes, end):
            self._tracks.apply(fix)
        for mode, mode_id in zip(modes, self._tracks.identify(modes, end), strict=True):
            self.lines[mode_id, record.series][end] = replace(mode, shape=b"")
        if record.series == "window" and modes:
            self.clearest = max(self.clearest or record, record, key=_swing_mhz)
        elif record.series == "window":
            self.refused_ends.append(end)


def _swing_mhz(record: Record) -> float:
    return sum(mode.amplitude_mhz for mode in record.modes)
