"""Every report of the recent windows, whenever it came, so that no reported swing is lost."""

import logging
from collections.abc import Iterable, Mapping
from itertools import compress, islice
from typing import NamedTuple

from swingwatch.arrays import HEARD_FOR_S, STEP_S
from swingwatch.config.halves import area_of, is_standby, standbys_in
from swingwatch.estimator.certify.notices import awaits_confirmation
from swingwatch.estimator.certify.sources import Lines
from swingwatch.estimator.model import HZ, are_told
from swingwatch.estimator.report import STATES, LocalEstimates, has_report_size, has_swing
from swingwatch.estimator.solve import notices_beside
from swingwatch.protocol.timing import REVISABLE_S
from swingwatch.record import Notice, Record

log = logging.getLogger(__name__)

# Listing a window's swings takes time in proportion to its notices, whose number liars set. A step
# begins no further window after this many, so that the leader's beats leave in between.
NOTICES_A_STEP = 100
REPORTS_A_NOTICE = 100  # reading that many takes about as long
THINNED_AT_ONCE = 8
NOTABLY_LARGER = 1.1  # a swing at one half of a pair, than at the half whose report stood

# A half, and whether this is the report that closed the window. Late samples can give a second.
Sender = tuple[int, bool]


class Voteless(NamedTuple):
    area: int
    unwatched: int  # sensors
    is_unfitted: bool
    is_standby: bool


class Heard:
    def __init__(self) -> None:
        self.unanswered: dict[int, set[Sender]] = {}  # by end, like the next
        self._reports: dict[int, dict[Sender, bytes]] = {}
        self._unthinned: set[int] = set()
        self._old_before_s = 0.0  # such windows can get no refit, so only their swings matter
        self._work = 0.0

    @property
    def needs_rest(self) -> bool:
        return self._work >= NOTICES_A_STEP

    def rest(self) -> None:
        """Call at the start of each step."""
        self._work = 0.0

    def add(self, half: int, end: int, is_first: bool, report: bytes, now_s: float) -> None:
        """A report that comes again changes nothing, but is answered again."""
        is_wanted = end % STEP_S == 0 and self.wanted_since_s(now_s) < end < now_s + 1
        is_old = end < self._old_before_s
        if is_wanted and has_report_size(report) and (not is_old or has_swing(report)):
            self._reports.setdefault(end, {}).setdefault(sender := (half, is_first), report)
            self.unanswered.setdefault(end, set()).add(sender)
            if not is_old:
                self._unthinned.add(end)

    def wanted_since_s(self, now_s: float) -> float:
        return now_s - HEARD_FOR_S

    def forget_old(self, recorded_end: int, now_s: float, *, leads: bool) -> None:
        """An outage makes no window old. Those that its end does are thinned a few at a time."""
        self._old_before_s = min(recorded_end, now_s) - REVISABLE_S
        aged = (end for end in sorted(self._unthinned) if end < self._old_before_s)
        for end in islice(aged, THINNED_AT_ONCE):
            self._unthinned.remove(end)
            self._reports[end] = {s: r for s, r in self._reports[end].items() if has_swing(r)}
            if not leads:  # whatever the leader has left unanswered will be offered again
                self.unanswered.pop(end, None)
        for end in [e for e in self._reports if not self.wanted_since_s(now_s) <= e < now_s + 2]:
            del self._reports[end]
            self.unanswered.pop(end, None)
            self._unthinned.discard(end)

    def take_unanswered(self, end: int) -> set[Sender]:
        senders = self.unanswered.pop(end, set())
        self._work += 1 + len(senders) / REPORTS_A_NOTICE
        return senders

    def with_swings(self, end: int, senders: Iterable[Sender]) -> list[Sender]:
        reports = self._reports.get(end, {})
        return [sender for sender in senders if has_swing(reports.get(sender, b""))]

    def without_votes(self, record: Record) -> list[Voteless]:
        """The silent areas whose late reports need no solve. The others' votes await a refit."""
        voices = _voices(record, reports := self._of(record))
        areas = sorted(voices.keys() & record.silent)
        estimates = LocalEstimates.read(areas, {a: reports[voices[a], True] for a in areas})
        is_unfitted = estimates.states == STATES.index("overloaded")
        by_standby = (is_standby(voices[area]) for area in areas)
        said = map(Voteless, areas, estimates.unwatched.tolist(), is_unfitted.tolist(), by_standby)
        return list(compress(said, estimates.valid & ~estimates.modes[..., HZ].any(1)))

    def echoes(self, record: Record, senders: Iterable[Sender]) -> dict[Sender, Sender]:
        """Those reports that add nothing to the one that speaks for their pair, with that one.

        Two halves see the same swings, but never at quite the same figures.
        """
        reports = self._reports.get(record.window.end, {})
        of_pairs = [s for s in senders if s in reports and _is_of_a_pair(s, reports)]
        firsts = ((each, True) for half, _ in of_pairs for each in (half, ~half))
        voices = _voices(record, filter(reports.__contains__, firsts))
        speakers = ((s, (voices.get(area_of(s[0]), s[0]), True)) for s in of_pairs)
        if not (others := {s: voice for s, voice in speakers if s != voice and voice in reports}):
            return {}
        self._work += len(others) / REPORTS_A_NOTICE
        rows = dict(enumerate(reports[sender] for both in others.items() for sender in both))
        swings = LocalEstimates.read(list(rows), rows).swings
        return dict(compress(others.items(), are_told(swings[::2], swings[1::2], NOTABLY_LARGER)))

    def may_confirm(self, record: Record) -> bool:
        """Whether the reports would confirm a swing that the record does not. It lists nothing."""
        reports = self._of(record)
        if len(reports) + sum(len(each.claims) for each in record.notices) <= record.hostile_budget:
            return False
        self._work += len(reports) / REPORTS_A_NOTICE
        rows, areas = dict(enumerate(reports.values())), [area_of(half) for half, _ in reports]
        estimates = LocalEstimates.read(list(rows), rows)
        return awaits_confirmation(estimates, areas, record.hostile_budget, record.notices)

    def notices(
        self, record: Record, lines: Lines, refits: Mapping[int, bytes] | None = None
    ) -> list[Notice]:
        """What the record lacks."""
        voices, echoes = _voices(record, reports := self._of(record)), self.echoes(record, reports)
        first = {area: reports.pop((half, True)) for area, half in voices.items()}
        late = [
            (area_of(sender[0]), own) for sender, own in reports.items() if sender not in echoes
        ]
        late += (refits or {}).items()
        try:
            added = notices_beside(record, first, late, lines)
        except Exception:  # as in a solve: the next leader would have the same reports
            log.exception("cannot list the swings of window %d", record.window.end)
            added = []
        self._work += len(record.notices) + len(added) + (len(first) + len(late)) / REPORTS_A_NOTICE
        return added

    def _of(self, record: Record) -> dict[Sender, bytes]:
        """Its hostile budget does not allow for areas that have joined since."""
        areas = {*record.contributing, *record.silent, *(each.area for each in record.excluded)}
        reports = self._reports.get(record.window.end, {})
        return {sender: own for sender, own in reports.items() if area_of(sender[0]) in areas}


def _is_of_a_pair(sender: Sender, reports: Mapping[Sender, bytes]) -> bool:
    standby = ~area_of(sender[0])
    return (standby, True) in reports or (standby, False) in reports


def _voices(record: Record, senders: Iterable[Sender]) -> dict[int, int]:
    """The half whose report speaks for each area: the one that the record names, if it is heard."""
    voices, standbys = dict[int, int](), set(standbys_in(record))
    for half in (half for half, is_first in senders if is_first):
        if (area := area_of(half)) not in voices or is_standby(half) == (area in standbys):
            voices[area] = half
    return voices
