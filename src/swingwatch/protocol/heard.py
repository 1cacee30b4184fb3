"""Every report of the recent windows, whenever it came, so that no reported swing is lost."""

import logging
from collections.abc import Mapping
from itertools import compress

from swingwatch.arrays import STEP_S
from swingwatch.estimator.certify.sources import Lines
from swingwatch.estimator.model import HZ
from swingwatch.estimator.report import LocalEstimates
from swingwatch.estimator.solve import notices_beside
from swingwatch.protocol.messages import WindowClosed
from swingwatch.protocol.timing import REVISABLE_S
from swingwatch.record import Notice, Record

log = logging.getLogger(__name__)

# After a window's end, its late swings are written at these times only. Liars can fill each turn,
# but an honest area's swing goes into the same version. The last is for samples 10 s late.
TURNS_S = (0.9, 2.9, 12.9)


class Heard:
    def __init__(self) -> None:
        # By the window's end, then by area. An area has one report of each sort for a window.
        self._first: dict[int, dict[int, bytes]] = {}
        self._late: dict[int, dict[int, bytes]] = {}  # from samples that came after the first

    def add(self, area: int, said: WindowClosed, now_s: float) -> None:
        if said.report and self._open(said.end, now_s):
            self._first[said.end].setdefault(area, said.report)
        for end, report in said.late_reports:
            if self._open(end, now_s):
                self._late[end].setdefault(area, report)

    def uncounted(self, record: Record) -> tuple[set[int], int]:
        """The silent areas that have reported after all, and the number of late reports."""
        first, late = self._first.get(record.window.end, {}), self._late.get(record.window.end, {})
        return first.keys() & record.silent, len(late)

    def without_votes(self, record: Record) -> set[int]:
        """The silent areas whose late reports need no solve. The others' votes await a refit."""
        areas = sorted(self.uncounted(record)[0])
        estimates = LocalEstimates.read(areas, self._first.get(record.window.end, {}))
        return set(compress(areas, estimates.valid & ~estimates.modes[..., HZ].any(1)))

    def notices(
        self, record: Record, lines: Lines, refits: Mapping[int, bytes] | None = None
    ) -> list[Notice]:
        """What the record lacks."""
        end = record.window.end
        late = [*self._late.get(end, {}).items(), *(refits or {}).items()]
        try:
            return notices_beside(record, self._first.get(end, {}), late, lines)
        except Exception:  # as in a solve: the next leader would have the same reports
            log.exception("cannot list the swings of window %d", end)
            return []

    def _open(self, end: int, now_s: float) -> bool:
        if end % STEP_S or not -1 < now_s - end < TURNS_S[-1]:
            return False
        if end not in self._first:
            for old in [old for old in self._first if now_s - old > REVISABLE_S]:
                del self._first[old], self._late[old]
            self._first[end], self._late[end] = {}, {}
        return True
