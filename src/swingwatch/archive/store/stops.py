"""The times for which all the stores seem to have been stopped, which expiry does not count yet.

A stop cannot be told from a clock that is ahead, and what was spooled before it is acknowledged
only after it. So it counts only once every sample from before it has had its time.

A store that starts can only suspect a stop. One rule corrects it: a time through which the store
itself has run, or stores on two other machines have, is no stop.
"""

from collections.abc import Iterable
from itertools import combinations
from pathlib import Path

from swingwatch.archive.batch import MAX_EXTENT_MS
from swingwatch.archive.limits import backlog_ms
from swingwatch.archive.spans import ALL_TIME, Span, common, length_of, merged, without
from swingwatch.config import ArchiveSettings
from swingwatch.files import OWNER_ONLY, sync_folder

PREFIX = "stopped."  # a file's name, where no flipped bit in the data can reach it
LEAST_S = MAX_EXTENT_MS // 1000  # a shorter time is not worth a file


class Stops:
    """Spans of whole seconds. Reading them changes no file."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self.all = merged(map(_stop_of, folder.glob(f"{PREFIX}*")))

    def add(self, stops: Iterable[Span]) -> None:
        if (joined := merged([*self.all, *stops])) != self.all:
            self.replace(joined)

    def refute(self, ran: list[Span]) -> bool:
        """Cuts out the times through which stores ran. Returns whether that changed anything."""
        if length_of(common(self.all, ran), ALL_TIME) <= LEAST_S:
            return False
        self.replace([stop for stop in without(self.all, ran) if stop[1] - stop[0] > LEAST_S])
        return True

    def replace(self, stops: list[Span]) -> None:
        self.all = stops
        wanted = {self._folder / f"{PREFIX}{from_s}-{to_s}" for from_s, to_s in stops}
        markers = set(self._folder.glob(f"{PREFIX}*"))
        for marker in wanted - markers:
            marker.touch(OWNER_ONLY)
        for marker in markers - wanted:
            marker.unlink()
        sync_folder(self._folder)


def counted(stops: list[Span], wall_s: float, trusted_s: float) -> list[Span]:
    """The times that another store says it ran through. A jump that it distrusts is not one."""
    return without(merged([(0, int(min(wall_s, trusted_s + length_of(stops, ALL_TIME))))]), stops)


def counted_twice(by_machine: Iterable[tuple[str, list[Span]]]) -> list[Span]:
    """Expiry goes by a time that two machines have reached, so it counts these already."""
    pairs = combinations(by_machine, 2)
    return merged(span for a, b in pairs if a[0] != b[0] for span in common(a[1], b[1]))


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
