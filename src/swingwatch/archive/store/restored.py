"""What a store that came back from a backup believes of the time before its restore."""

from collections.abc import Iterator
from pathlib import Path

from swingwatch.archive.batch import BatchName
from swingwatch.archive.spans import ALL_TIME, Span, common, merged
from swingwatch.archive.store.promises import Row

RESTORED_PREFIX = "restored."  # a file's name, which ends in the time of the restore
SPANS_KEPT = 256  # for one area, which tells of a batch within moments of sending it


class Restored:
    """An area that ran on through the restore repeats ranges whose samples went with the old disks.

    So an area's range from before the restore counts only where it has sent this store a batch
    since. The stores that lack that batch learn the range from those that have it.
    """

    def __init__(self, folder: Path) -> None:
        marks = (int(each.suffix[1:]) for each in folder.glob(f"{RESTORED_PREFIX}*"))
        self._at_ms = max(marks, default=0)
        self._sent: dict[int, list[Span]] = {}  # by area, with the newest addition last

    def note(self, name: BatchName) -> None:
        if name.start_ms < self._at_ms:
            spans = merged([*self._sent.get(name.area, []), (name.start_ms, name.end_ms)])
            spans.sort(key=lambda span: span[0] <= name.start_ms < span[1])
            self._sent[name.area] = spans[-SPANS_KEPT:]

    def believed(self, rows: list[Row]) -> Iterator[Row]:
        """The parts of an area's ranges that count."""
        trusted: list[Span] = []
        for area, lane, start, end in rows:
            if start >= self._at_ms:
                yield area, lane, start, end
                continue
            trusted = trusted or merged([*self._sent.get(area, []), (self._at_ms, ALL_TIME[1])])
            yield from ((area, lane, *part) for part in common([(start, end)], trusted))
