"""Checks P6 and P7 on a drill's history, by the reports that its honest areas wrote down."""

from collections.abc import Collection
from dataclasses import dataclass
from pathlib import Path

import msgspec
from msgspec import structs

from swingwatch.alarms.alarm import AlarmEvent
from swingwatch.alarms.judge import alarm_events
from swingwatch.arrays import DEADLINE_S
from swingwatch.config import load_config
from swingwatch.drill.alarm_checks import AlarmLog
from swingwatch.drill.history import Seen, Violation, of_kind
from swingwatch.drill.observations import AlarmsReadBack
from swingwatch.drill.swing_checks import Reports, check_alarms, check_notices, nothing_hidden
from swingwatch.drill.tapped_area import Sent, load_sent
from swingwatch.estimator.solve import notices_beside
from swingwatch.halves import standbys_in
from swingwatch.protocol.timing import REVISABLE_S
from swingwatch.record import Record


@dataclass(frozen=True)
class SwingJudgement:
    violations: list[Violation]
    counts: dict[str, int]  # of what was checked


def judge_swings(root: Path, seen: Seen, hostile: Collection[int]) -> SwingJudgement | None:
    written = load_sent(root)
    if not written:
        return None
    honest = {end: [s for s in own if s.area not in hostile] for end, own in written.items()}
    sent = {end: Reports([(s.area, s.report) for s in own]) for end, own in honest.items()}
    records = [
        receipt.record for receipt in seen.first.values() if receipt.record.series == "window"
    ]
    records.sort(key=lambda record: record.sequence or 0)
    standing = {record.window.end: record for record in records}
    for end, first in ((r.window.end, r) for r in records if r.version == 1):
        honest[end] = _one_voice(first, standing[end], honest.get(end, []))
    heard = {
        r.window.end: {
            s.area: s.report
            for s in honest.get(r.window.end, [])
            if s.is_first and s.area not in r.silent
        }
        for r in records
        if r.version == 1
    }
    delivered = {
        end: Reports([(s.area, s.report) for s in own])
        for end, own in _delivered(honest, heard, records).items()
    }
    violations = check_notices(records, sent, delivered)
    without_liars = [_with_notices_of(r, heard.get(r.window.end, {})) for r in records]
    owed = list(alarm_events(without_liars, load_config(root).gateway, {}))
    logs = of_kind(seen.history, AlarmsReadBack)
    if not logs:
        violations.append(Violation("P6", "the alarms could not be read back"))
    events: list[AlarmEvent] = []
    for log in logs:
        events = msgspec.json.decode(log.body, type=AlarmLog).events
        violations += check_alarms(events, owed, sent, seen.watched_ends)
    counts = {
        "reported": sum(len(reports.swings) for reports in delivered.values()),
        "owed": _raised(owed),
        "notices": sum(notice.confirmed for record in records for notice in record.notices),
        "alarms": _raised(events),
    }
    return SwingJudgement(list(dict.fromkeys(violations)), counts)


def _one_voice(first: Record, standing: Record, sent: list[Sent]) -> list[Sent]:
    """The first reports. Of a pair's two, the one that stood. If both were late, either may."""

    def stood(each: Sent) -> tuple[bool, bool]:
        if each.area not in first.silent:
            return each.by_standby == (each.area in standbys_in(first)), bool(each.report)
        hidden = nothing_hidden(standing, Reports([(each.area, each.report)]))
        return bool(each.report), not list(hidden)

    return list({s.area: s for s in sorted(sent, key=stood) if s.is_first}.values())


def _delivered(
    honest: dict[int, list[Sent]], heard: dict[int, dict[int, bytes]], records: list[Record]
) -> dict[int, list[Sent]]:
    """The reports that version 1 counted, and those that their area has surely handed over.

    It has if the same process was counted soon after, or soon after the window was recorded.
    Those are owed once the time for revisions is over.
    """
    counted = {
        end: {(s.area, s.pid) for s in honest.get(end, []) if s.is_first and s.area in own}
        for end, own in heard.items()
    }
    delivered, newest_end = {}, max(heard, default=0)
    for record in (each for each in records if each.version == 1):
        end = last_end = record.window.end
        if end + REVISABLE_S <= newest_end:
            last_end = max(end + REVISABLE_S // 2, int(record.decided_at or 0) + DEADLINE_S)
        sure = {own for later in range(end, last_end + 1) for own in counted.get(later, ())}
        delivered[end] = [s for s in honest.get(end, []) if s.is_first and (s.area, s.pid) in sure]
    return delivered


def _with_notices_of(record: Record, reports: dict[int, bytes]) -> Record:
    bare = structs.replace(record, notices=[])
    return structs.replace(bare, notices=notices_beside(bare, reports, [], {}))


def _raised(events: list[AlarmEvent]) -> int:
    return sum(e.event == "raised" and e.alarm.frequency_hz is not None for e in events)
