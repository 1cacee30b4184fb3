"""Every report of the recent windows, whenever it came, so that no reported swing is lost."""

import logging
from collections.abc import Mapping
from dataclasses import dataclass, field
from itertools import compress, islice
from typing import NamedTuple

from swingwatch.arrays import HEARD_FOR_S, STEP_S
from swingwatch.estimator.certify.notices import awaits_confirmation
from swingwatch.estimator.certify.sources import Lines
from swingwatch.estimator.model import HZ
from swingwatch.estimator.report import STATES, LocalEstimates, has_report_size, has_swing
from swingwatch.estimator.solve import notices_beside
from swingwatch.protocol.timing import REVISABLE_S
from swingwatch.record import Notice, Record

log = logging.getLogger(__name__)

# At each of these times after its end, a window gains one turn to have late swings added. Liars
# can use up a turn, but then an honest area's swing goes into the next. The third is for samples
# that are 10 s late, and the last two for areas that were cut off. The last leaves a minute in
# which the reports are still kept, for a failover or an election.
TURNS_S = (0.9, 2.9, 12.9, REVISABLE_S - 3.1, HEARD_FOR_S - 63.1)
# Listing a window's swings takes time in proportion to its notices, whose number liars set. A step
# begins no further window after this many, so that the leader's beats leave in between.
NOTICES_A_STEP = 100
REPORTS_A_NOTICE = 100  # reading that many takes about as long
PASSED_AT_ONCE = 200
THINNED_AT_ONCE = 8


class Voteless(NamedTuple):
    area: int
    unwatched: int  # sensors
    is_unfitted: bool


@dataclass
class _Window:
    """An area has one report of each sort."""

    first: dict[int, bytes] = field(default_factory=dict)
    late: dict[int, bytes] = field(default_factory=dict)  # from samples that came after the first
    passed_on: dict[bool, set[int]] = field(default_factory=lambda: {True: set(), False: set()})
    taken: int = 0  # reports so far, those that have been forgotten included
    is_old: bool = False  # it has a record and can get no refit, so only swings still matter


class Heard:
    def __init__(self) -> None:
        self._windows: dict[int, _Window] = {}  # by end
        self._old_before_s = 0.0
        self._work = 0.0

    @property
    def needs_rest(self) -> bool:
        return self._work >= NOTICES_A_STEP

    def rest(self) -> None:
        """Call at the start of each step."""
        self._work = 0.0

    def ends(self) -> list[int]:
        return sorted(end for end, each in self._windows.items() if each.first or each.late)

    def count(self, end: int) -> int:
        window = self._windows.get(end)
        return window.taken if window else 0

    def pass_on(self, areas: set[int]) -> list[tuple[int, int, bool, bytes]]:
        """Some of their reports that have a swing, the newest first, and each only once."""
        found = []
        for end in reversed(self.ends()):
            window = self._windows[end]
            for is_first, reports in ((True, window.first), (False, window.late)):
                fresh = (reports.keys() & areas) - window.passed_on[is_first]
                window.passed_on[is_first] |= fresh
                found += [(a, end, is_first, reports[a]) for a in fresh if has_swing(reports[a])]
            if len(found) >= PASSED_AT_ONCE:
                break
        return found

    def pass_on_afresh(self, *, old_too: bool) -> None:
        for window in self._windows.values():
            if old_too or not window.is_old:
                window.passed_on = {True: set(), False: set()}

    def add(self, area: int, end: int, is_first: bool, report: bytes, now_s: float) -> None:
        is_wanted = end % STEP_S == 0 and self.wanted_since_s(now_s) < end < now_s + 1
        is_old = end < self._old_before_s
        if is_wanted and has_report_size(report) and (not is_old or has_swing(report)):
            window = self._windows.get(end) or self._windows.setdefault(end, _Window(is_old=is_old))
            reports = window.first if is_first else window.late
            window.taken += area not in reports
            reports.setdefault(area, report)

    def wanted_since_s(self, now_s: float) -> float:
        return now_s - HEARD_FOR_S

    def forget_old(self, recorded_end: int, now_s: float) -> None:
        """An outage makes no window old. Those that its end does are thinned a few at a time."""
        self._old_before_s = min(recorded_end, now_s) - REVISABLE_S
        aged = (w for end, w in self._windows.items() if end < self._old_before_s and not w.is_old)
        for window in islice(aged, THINNED_AT_ONCE):
            window.first = {area: r for area, r in window.first.items() if has_swing(r)}
            window.is_old = True
        oldest_s = self.wanted_since_s(now_s)
        self._windows = {
            end: each for end, each in self._windows.items() if oldest_s <= end < now_s + 2
        }

    def uncounted(self, record: Record) -> tuple[set[int], int]:
        """The silent areas that have reported after all, and the number of late reports."""
        window = self._of(record)
        return window.first.keys() & record.silent, len(window.late)

    def told_by(
        self, record: Record, counted: tuple[set[int], int], areas: set[int]
    ) -> list[tuple[int, bool]]:
        """Which of these areas' reports have their swings in the record, and whether each is its
        area's first. `counted` is what `uncounted` gave before the record's notices were listed."""
        window = self._of(record)
        if firsts := window.first.keys() & areas:
            firsts -= set(record.silent) - counted[0]
        lates = areas.intersection(islice(window.late, counted[1]))
        return [(area, True) for area in firsts] + [(area, False) for area in lates]

    def without_votes(self, record: Record) -> list[Voteless]:
        """The silent areas whose late reports need no solve. The others' votes await a refit."""
        areas = sorted(self.uncounted(record)[0])
        estimates = LocalEstimates.read(areas, self._of(record).first)
        is_unfitted = estimates.states == STATES.index("overloaded")
        said = map(Voteless, areas, estimates.unwatched.tolist(), is_unfitted.tolist())
        return list(compress(said, estimates.valid & ~estimates.modes[..., HZ].any(1)))

    def may_confirm(self, record: Record) -> bool:
        """Whether the reports would confirm a swing that the record does not. It lists nothing."""
        window = self._of(record)
        if len(window.first.keys() | window.late.keys()) <= record.hostile_budget:
            return False
        areas, reports = zip(*window.first.items(), *window.late.items(), strict=True)
        self._work += len(reports) / REPORTS_A_NOTICE
        estimates = LocalEstimates.read(list(range(len(areas))), dict(enumerate(reports)))
        return awaits_confirmation(estimates, areas, record.hostile_budget, record.notices)

    def notices(
        self, record: Record, lines: Lines, refits: Mapping[int, bytes] | None = None
    ) -> list[Notice]:
        """What the record lacks."""
        window = self._of(record)
        late = [*window.late.items(), *(refits or {}).items()]
        try:
            added = notices_beside(record, window.first, late, lines)
        except Exception:  # as in a solve: the next leader would have the same reports
            log.exception("cannot list the swings of window %d", record.window.end)
            added = []
        reports = len(window.first) + len(late)
        self._work += len(record.notices) + len(added) + reports / REPORTS_A_NOTICE
        return added

    def _of(self, record: Record) -> _Window:
        return self._windows.get(record.window.end) or _Window()
