"""Which recent windows deserve another solve, and which new answers deserve a version."""

import logging

from swingwatch.estimator.certify.notices import list_notices
from swingwatch.estimator.model import SWING_KINDS
from swingwatch.estimator.report import LocalEstimates
from swingwatch.protocol.roster import Reports, Roster
from swingwatch.protocol.timing import REVISABLE_S, STRAGGLERS_UNTIL_S
from swingwatch.record import Notice, Record

log = logging.getLogger(__name__)

MAX_VERSIONS = 3
NOTABLE_HZ, NOTABLE_PCT = 0.005, 0.25
SAME_SWING_HZ = 0.05
GRAVITY = {kind: rank for rank, kind in enumerate(SWING_KINDS)}


class Revisions:
    def __init__(self, roster: Roster, records: list[Record]) -> None:
        self._roster = roster
        self.standing: dict[int, Record] = {}
        self._tried: dict[int, set[int]] = {}
        self._looked_at_end = 0
        for record in sorted(records, key=lambda record: record.version):
            self.published(record)

    def published(self, record: Record) -> None:
        if record.series == "window":
            self.standing[record.window.end] = record
            for end in [end for end in self.standing if record.window.end - end > REVISABLE_S]:
                del self.standing[end]
                self._tried.pop(end, None)

    def next_due(self, now_s: float) -> Record | None:
        """The newest record that more than f areas have something new to say about.

        Fewer cannot move a certified number out of tolerance, and so liars cannot order work.
        """
        linked = self._roster.linked
        have_data = {area for area in self._roster.live(now_s) if linked[area].has_data}
        for end, record in sorted(self.standing.items(), reverse=True):
            if record.version < MAX_VERSIONS and now_s - end < REVISABLE_S:
                late = self._roster.late_by_end.get(end, set())
                news = have_data.intersection(record.silent) - self._tried.get(end, set()) | late
                if len(news) > self._roster.hostile_budget:
                    self._tried.setdefault(end, set()).update(news)
                    self._roster.late_by_end.pop(end, None)
                    return record
        return None

    def next_with_untold_swing(self, now_s: float) -> Record | None:
        """A first version that lacks a swing which a straggler has reported since."""
        for end, reports in sorted(self._roster.recent_reports().items()):
            record = self.standing.get(end)
            if record and self._looked_at_end < end <= now_s - STRAGGLERS_UNTIL_S:
                self._looked_at_end = end
                late = [area for area in record.silent if reports.by_area.get(area)]
                if late and record.version == 1 and _lacks(record, _notices(late, reports)):
                    return record
        return None


def _notices(areas: list[int], reports: Reports) -> list[Notice]:
    try:
        return list_notices(LocalEstimates.read(areas, reports.by_area), areas, len(areas))
    except Exception:  # as in a solve: the next leader would have the same reports
        log.exception("cannot read the late reports of areas %s", areas)
        return []


def _lacks(record: Record, notices: list[Notice]) -> bool:
    return not all(
        any(
            abs(told.frequency_hz - notice.frequency_hz) <= SAME_SWING_HZ
            and GRAVITY.get(told.kind, -1) >= GRAVITY.get(notice.kind, -1)
            for told in record.notices
        )
        for notice in notices
    )


def supersedes(new: Record, old: Record) -> bool:
    """The highest version stands, so one from clearly fewer areas must never be written."""
    if len(new.silent) > len(old.silent) + new.hostile_budget // 2:
        return False
    if len(new.modes) != len(old.modes) or _lacks(old, new.notices):
        return True
    if new.reason != old.reason:
        return len(new.silent) < len(old.silent)
    return any(
        abs(ours.frequency_hz - theirs.frequency_hz) > NOTABLE_HZ
        or abs(ours.damping_pct - theirs.damping_pct) > NOTABLE_PCT
        or ours.kind != theirs.kind
        for ours, theirs in zip(new.modes, old.modes, strict=True)
    )
