"""What a store believes of the time before the cluster was restored from a backup."""

import time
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

    This disk may have missed a restore. So until the other stores have said when the last one was,
    the same holds for ranges from before this process, and the rest of those is put off.
    """

    def __init__(self, folder: Path) -> None:
        marks = (int(each.suffix[1:]) for each in folder.glob(f"{RESTORED_PREFIX}*"))
        self.at_ms, self._unsure_before_ms = max(marks, default=0), round(1000 * time.time())
        self._sent: dict[int, list[Span]] = {}  # by area, with the newest addition last
        self._put_off: dict[str, list[Row]] = {}  # by the half that told them

    @property
    def _doubted_before_ms(self) -> int:
        return max(self.at_ms, self._unsure_before_ms)

    def note(self, name: BatchName) -> None:
        if name.start_ms < self._doubted_before_ms:
            spans = merged([*self._sent.get(name.area, []), (name.start_ms, name.end_ms)])
            spans.sort(key=lambda span: span[0] <= name.start_ms < span[1])
            self._sent[name.area] = spans[-SPANS_KEPT:]

    def take(self, teller: str, rows: list[Row]) -> list[Row]:
        """The parts of an area's ranges that count now."""
        if unsure := [row for row in rows if row[2] < self._unsure_before_ms]:
            own = dict.fromkeys(self._put_off.get(teller, []) + unsure)
            self._put_off[teller] = list(own)[-SPANS_KEPT:]
        return list(self._believed(rows))

    def settle(self) -> list[Row]:
        """Once it has heard the other stores. Gives what counts of the ranges that were put off."""
        put_off, self._put_off, self._unsure_before_ms = self._put_off, {}, 0
        return [row for rows in put_off.values() for row in self._believed(rows)]

    def _believed(self, rows: list[Row]) -> Iterator[Row]:
        trusted, since_ms = list[Span](), self._doubted_before_ms
        for area, lane, start, end in rows:
            if start >= since_ms:
                yield area, lane, start, end
                continue
            trusted = trusted or merged([*self._sent.get(area, []), (since_ms, ALL_TIME[1])])
            yield from ((area, lane, *part) for part in common([(start, end)], trusted))
