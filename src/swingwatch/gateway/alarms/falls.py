"""When a confirmed alarm ends or eases."""

from collections.abc import Iterator
from itertools import takewhile
from typing import Literal, NamedTuple

from swingwatch.arrays import STEP_S, WINDOW_S
from swingwatch.gateway.alarms.alarm import SWING_KINDS, Alarm, AlarmEvent, Level
from swingwatch.gateway.alarms.book import Book
from swingwatch.gateway.alarms.changes import ended, restated
from swingwatch.gateway.alarms.evidence import Assessment, Evidence
from swingwatch.gateway.alarms.findings import Finding

RECORDS_TO_LOWER = 3
HOLD_S = 30
LAPSE_WINDOWS = 1800 // STEP_S
LEAD_UP_S = 120  # before an alarm is raised, and longer than any persistence


class Standing(NamedTuple):
    """Of one line of evidence for an alarm."""

    release: Literal["cleared", "lapsed"] | None
    support: Finding | None  # the newest


def falls(evidence: Evidence, book: Book) -> Iterator[AlarmEvent]:
    end = evidence.newest_end
    for alarm in book.active():
        if alarm.kind in ("unconfirmed", "no_records") or end - alarm.changed_at < HOLD_S:
            continue
        standings = _standings(evidence, alarm, Level.ALERT)
        if all(each.release for each in standings):
            is_cleared = all(each.release == "cleared" for each in standings)
            yield ended("cleared" if is_cleared else "lapsed", alarm, end)
        elif alarm.rank == Level.EMERGENCY:
            support = next((s.support for s in standings if s.support and not s.release), None)
            if support and all(s.release for s in _standings(evidence, alarm, Level.EMERGENCY)):
                yield restated("eased", alarm, support, Level.ALERT, end)


def _standings(evidence: Evidence, alarm: Alarm, level: Level) -> list[Standing]:
    """A swing is over when it is no longer seen. Poor damping outlasts the swing that showed it,
    until better damping is measured. So they are two lines of evidence."""
    since = alarm.raised_at - LEAD_UP_S
    recent = list(takewhile(lambda each: each.window.end >= since, evidence.newest_first()))
    lines = (False, True) if alarm.kind in SWING_KINDS else (False,)
    return [_standing(recent, alarm, level, of_damping) for of_damping in lines]


def _standing(recent: list[Assessment], alarm: Alarm, level: Level, of_damping: bool) -> Standing:
    """Cleared by evidence against it, or lapsed after a long look that found none for it."""
    against: list[Assessment] = []
    looks, support = 0, None
    for each in recent:
        about = each.about(alarm.kind, alarm.frequency_hz)
        said = [found for found in about if (found.kind == "low_damping") == of_damping]
        if support := next((found for found in said if found.holds >= level), None):
            if recent[0].window.end - each.window.end < HOLD_S:
                return Standing(None, support)
            against = [later for later in against if _is_news_since(later, each)]
            break
        if said or (not of_damping and _would_show(each, alarm)):
            against.append(each)
        looks += each.sees_grid
    is_own_line = (alarm.kind == "low_damping") == of_damping
    if len(against) >= RECORDS_TO_LOWER or not (support or is_own_line):
        return Standing("cleared", support)
    return Standing("lapsed" if looks >= LAPSE_WINDOWS else None, support)


def _would_show(assessment: Assessment, alarm: Alarm) -> bool:
    if alarm.kind == "areas_excluded":
        return assessment.tests_areas
    has_lost_sight = alarm.kind != "unseen" and any(a in assessment.silent for a in alarm.areas[:1])
    return assessment.sees_grid and not has_lost_sight


def _is_news_since(later: Assessment, earlier: Assessment) -> bool:
    """A long average that mostly predates a ringdown cannot overrule it."""
    return later.series == earlier.series or later.window.start >= earlier.window.end - WINDOW_S
