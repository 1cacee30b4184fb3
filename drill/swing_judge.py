"""Checks P6 and P7 on a drill's history, by the reports that its honest areas wrote down."""

import re
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass
from functools import cache
from itertools import chain
from pathlib import Path

import msgspec
import numpy as np
from msgspec import structs

from drill.alarm_checks import AlarmLog
from drill.history import Seen, Span, Violation, of_kind
from drill.observations import AlarmsReadBack, Asked
from drill.swing_checks import (
    AlarmTimeline,
    Reports,
    check_alarms,
    check_notices,
    nothing_hidden,
)
from drill.tapped_area import Sent, load_sent
from swingwatch.alarms.alarm import AlarmEvent
from swingwatch.alarms.judge import alarm_events
from swingwatch.arrays import DEADLINE_S, STEP_S, WINDOW_S
from swingwatch.config import load_config
from swingwatch.config.halves import standbys_in
from swingwatch.estimator.report import has_swing
from swingwatch.estimator.solve import notices_beside
from swingwatch.protocol.timing import REVISABLE_S
from swingwatch.record import Record
from swingwatch.simulator.setup import Simulation

SHELVING_SLACK_S = 20  # a request may land late, and an alarm needs some windows to return
PLAIN_SWING_MHZ = 5.0  # rms, which is twenty times the named scenarios' ambient level
TAIL_MHZ, TAIL_S = 15.0, 30  # an area may let go of a ringdown that it has lately reported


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
    # With no liar the records are the honest-only run, late reports and all.
    without_liars = [
        _with_notices_of(each, heard.get(each.window.end, {})) if hostile else each
        for each in records
    ]
    settings = load_config(root).gateway
    owed = list(alarm_events(without_liars, settings, {}))

    @cache
    def honest_since(time_s: float) -> AlarmTimeline:
        later = (each for each in without_liars if each.window.end > time_s)
        return AlarmTimeline(list(alarm_events(later, settings, {})))

    logs = of_kind(seen.history, AlarmsReadBack)
    if not logs:
        violations.append(Violation("P6", "the alarms could not be read back"))
    events: list[AlarmEvent] = []
    unshelved_ends, returned_ends = _around_shelvings(seen)
    for log in logs:
        events = msgspec.json.decode(log.body, type=AlarmLog).events
        violations += check_alarms(
            events, owed, sent, unshelved_ends, returned_ends, settings, honest_since
        )
    counts = {
        "reported": sum(len(reports.swings) for reports in delivered.values()),
        "owed": _raised(owed),
        "notices": sum(notice.confirmed for record in records for notice in record.notices),
        "alarms": _raised(events),
    }
    return SwingJudgement(list(dict.fromkeys(violations)), counts)


def _around_shelvings(seen: Seen) -> tuple[list[int], list[int]]:
    """The watched windows that no shelving may have touched, and those just after a shelving."""
    spans = [
        (asked.asked_s - SHELVING_SLACK_S, asked.at_s + int(found[1]) + SHELVING_SLACK_S)
        for asked in of_kind(seen.history, Asked)
        if (found := re.fullmatch(r"v1/alarms/shelve\?.*seconds=(\d+)", asked.path))
    ]
    free = [end for end in seen.watched_ends if not any(a <= end <= b for a, b in spans)]
    return free, [end for end in free if any(b < end <= b + STEP_S for _, b in spans)]


def stored_swings_reported(
    root: Path, simulation: Simulation, held: Mapping[int, list[Span]], ends: Collection[int]
) -> Iterator[Violation]:
    """The other checks go by the reports. This one asks for a report, by the true samples."""
    reported, looked = defaultdict(set), defaultdict(set)
    for sent in chain.from_iterable(load_sent(root).values()):
        reported[sent.area].update([sent.end] * has_swing(sent.report))
        looked[sent.area].update([sent.end] * bool(sent.report))
    for area in sorted(held.keys() - simulation.world.hostile):
        for end in (end for end in ends if end % (WINDOW_S // 3) == 0):
            start = end - WINDOW_S
            is_whole = any(a <= start - WINDOW_S and end + WINDOW_S <= b for a, b in held[area])
            if is_whole and reported[area].isdisjoint(range(start, end + 1)):
                from_s = start - simulation.origin_s
                hz = simulation.world.samples(area, from_s, from_s + WINDOW_S * 2 / 3)
                times = np.arange(hz.shape[1])
                steady_hz = np.median(hz, axis=0)
                swing_hz = steady_hz - np.polynomial.Polynomial.fit(times, steady_hz, 3)(times)
                halves = np.array_split(swing_hz, 2)  # a short circuit alone is no swing
                has_looked = looked[area].issuperset(range(start, end + 1, STEP_S))
                had_reported = not reported[area].isdisjoint(range(start - TAIL_S, start))
                least_mhz = TAIL_MHZ if has_looked and had_reported else PLAIN_SWING_MHZ
                if 1000 * min(half.std() for half in halves) > least_mhz:
                    what = f"a stored swing was never reported: area {area} up to {end}"
                    yield Violation("P6", what)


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
