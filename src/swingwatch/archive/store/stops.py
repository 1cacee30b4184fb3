"""The times for which all the stores seem to have been stopped, which expiry does not count yet.

A stop cannot be told from a clock that is ahead, and what was spooled before it is acknowledged
only after it. So it counts only once every sample from before it has had its time.
"""

from collections.abc import Iterable
from pathlib import Path

from swingwatch.archive.limits import backlog_ms
from swingwatch.archive.spans import Span, length_of, merged
from swingwatch.config import ArchiveSettings
from swingwatch.files import OWNER_ONLY, sync_folder

PREFIX = "stopped."  # a file's name, where no flipped bit in the data can reach it


class Stops:
    """Spans of whole seconds. Reading them changes no file."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self.all = merged(map(_stop_of, folder.glob(f"{PREFIX}*")))

    def add(self, stops: Iterable[Span]) -> None:
        if (joined := merged([*self.all, *stops])) != self.all:
            self.replace(joined)

    def replace(self, stops: list[Span]) -> None:
        self.all = stops
        wanted = {self._folder / f"{PREFIX}{from_s}-{to_s}" for from_s, to_s in stops}
        markers = set(self._folder.glob(f"{PREFIX}*"))
        for marker in wanted - markers:
            marker.touch(OWNER_ONLY)
        for marker in markers - wanted:
            marker.unlink()
        sync_folder(self._folder)


def waits_s(stops: list[Span], newest_s: int, settings: ArchiveSettings) -> dict[Span, int]:
    """The stops that do not count yet, and for how much longer the samples must go on."""
    whole_s, waits = settings.retention_s + backlog_ms(settings) // 1000, {}
    for stop in stops:
        ran_s = max(0, newest_s - stop[1]) - length_of(stops, (stop[1], newest_s))
        if ran_s < whole_s:
            waits[stop] = whole_s - ran_s
    return waits


def _stop_of(marker: Path) -> Span:
    from_s, to_s = map(int, marker.name.removeprefix(PREFIX).split("-"))
    return from_s, to_s
