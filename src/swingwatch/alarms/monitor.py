"""Alarms about the monitor itself, from the troubles that `health.py` finds in each record."""

from collections import Counter
from collections.abc import Iterator
from itertools import islice, takewhile

from swingwatch.alarms.alarm import Statement
from swingwatch.alarms.book import Book
from swingwatch.alarms.calls import Call, ending
from swingwatch.alarms.evidence import Evidence
from swingwatch.alarms.health import HEALTH
from swingwatch.alarms.rules import (
    ALERT,
    BLIND_WITHIN_S,
    HOLD_S,
    LAPSE_WINDOWS,
    RECORDS_TO_CLEAR,
    RULES,
    MonitorKind,
)
from swingwatch.arrays import STEP_S
from swingwatch.events.words import area_names, moment

RENAME_AREAS_EVERY_S = 120  # the excluded areas change all the time during an attack


def calls(evidence: Evidence, book: Book) -> Iterator[Call]:
    looks = evidence.windows(HOLD_S)
    sees_grid = sum(each.sees_grid for each in looks) >= RECORDS_TO_CLEAR
    for kind in HEALTH:
        said = None
        if last := next((each for each in looks if kind in each.troubles), None):
            headline, past, detail, areas = last.troubles[kind]
            named = f"{headline}: {detail} ({area_names(areas, evidence.names)})."
            text = named if areas else f"{headline}. {detail}"
            if has_ended := last is not looks[0] and looks[0].sees_grid:
                where = f" ({area_names(areas, evidence.names)})" * bool(areas)
                text = f"{past} at {moment(last.window.end)}{where}."
            text += _long_stop(evidence, has_ended) * (kind == "blind")
            said = Statement(kind=kind, text=text, areas=[*areas], seen_at=evidence.now)
        yield from _call(kind, said, _has_lasted(kind, evidence), sees_grid, evidence, book)
    # It names those that are excluded again and again, which an honest area seldom is.
    tested = (a.excluded for a in evidence.newest_first("window") if a.excluded is not None)
    tests, needed = list(islice(tested, HOLD_S // STEP_S)), RULES["areas_excluded"].windows
    counts, said = Counter(area for excluded in tests for area in excluded), None
    if areas := sorted(area for area, count in counts.items() if 2 * count >= needed):
        text = f"Excluded from the estimate ({len(areas)}): {area_names(areas, evidence.names)}."
        said = Statement(kind="areas_excluded", text=text, areas=[*areas], seen_at=evidence.now)
    has_lasted, is_tested = max([0, *counts.values()]) >= needed, len(tests) >= RECORDS_TO_CLEAR
    yield from _call("areas_excluded", said, has_lasted, is_tested, evidence, book)


def _long_stop(evidence: Evidence, has_ended: bool) -> str:
    """One record stands for a long stop, so the alarm rises only at the stop's end."""
    for from_s, to_s in evidence.tracker.unrecorded:
        if 0 <= evidence.now - to_s <= BLIND_WITHIN_S:
            if has_ended:
                return f" The grid had not been watched since {moment(from_s)}."
            return f" The grid has not been watched since {moment(from_s)}."
    return ""


def _has_lasted(kind: MonitorKind, evidence: Evidence) -> bool:
    """Overloaded windows count towards `blind`, unless they raise their own alarm."""
    windows = evidence.windows(BLIND_WITHIN_S if kind == "blind" else HOLD_S)
    if kind == "blind" and not _has_lasted("overloaded", evidence):
        return sum(not each.sees_grid for each in windows) >= RULES[kind].windows
    return sum(kind in each.troubles for each in windows) >= RULES[kind].windows


def _call(
    kind: MonitorKind,
    said: Statement | None,
    may_rise: bool,
    may_clear: bool,
    evidence: Evidence,
    book: Book,
) -> Iterator[Call]:
    alarm, now = next((each for each in book.active() if each.kind == kind), None), evidence.now
    if said and alarm:
        is_due = kind == "areas_excluded" and now - alarm.changed_at >= RENAME_AREAS_EVERY_S
        needed = 1 if is_due else max(1, len(alarm.areas))
        yield Call(alarm, said, ALERT, is_news=len(set(said.areas) ^ set(alarm.areas)) >= needed)
    elif said and may_rise:
        yield Call(None, said, ALERT)
    elif alarm and now - alarm.raised_at >= HOLD_S:
        untroubled = takewhile(lambda look: kind not in look.troubles, evidence.newest_first())
        if may_clear:
            yield ending(alarm, "cleared")
        elif sum(look.sees_grid for look in untroubled) >= LAPSE_WINDOWS:
            yield ending(alarm, "lapsed")
