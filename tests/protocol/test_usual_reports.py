"""A pair is told of its usual report only later, and nobody can see the difference."""

from itertools import combinations, product

import pytest
from msgspec.structs import replace

from swingwatch.arrays import STEP_S
from swingwatch.protocol.messages import Health, OldSwing, WindowClosed
from swingwatch.protocol.pairs import WHOLE_S, Pair
from swingwatch.protocol.roster import Roster
from swingwatch.protocol.timing import report_pace

FIRST, STANDBY, END = 0, ~0, 1000
MESSAGES = list(product((FIRST, STANDBY), (END - STEP_S, END)))
CHANGES = [
    {"report": b"", "is_resting": False},
    {"report": b"odd", "is_resting": False},
    {"report": b"odd", "is_resting": True},
    {"health": Health(30, 29)},
    {"whole_sensors": 29},
    {"whole_sensors": 31},
    {"whole_sensors": None},
    {"end": END - STEP_S},
    {"end": END},
    {"old_swing": OldSwing(END - 100, END - 90, "growing", 1.0, 20.0)},
    {"late_span_s": (END - 5, END - 4)},
]
ODDITIES = [*CHANGES, 0.4, 1.5, 3.9, "lost", "link_down", "link_up", "step"]  # figures are delays


def new_roster():
    return Roster([FIRST], 0, report_pace(0.1), [FIRST])


def events(half, end, oddity=None):
    said = WindowClosed(end, b"first" * (half == FIRST), end, end, None, Health(30, 30))
    said.is_resting, said.whole_sensors = half == STANDBY, 30
    at_s = end + 0.05 + said.is_resting
    if isinstance(oddity, float):
        return [(at_s + oddity, half, said)]
    if isinstance(oddity, str):
        return [] if oddity == "lost" else [(at_s, half, said), (at_s + 0.5, half, oddity)]
    return [(at_s, half, replace(said, **(oddity or {})))]


def story(oddities, start):
    ends = range(start, END + 2 * STEP_S, STEP_S)
    told = [e for at in product((FIRST, STANDBY), ends) for e in events(*at, oddities.get(at))]
    told += [(end + after_s, None, "poll") for end in ends[-3:] for after_s in (0.3, 0.9)]
    return [*sorted(told, key=lambda event: event[0]), (END + 4, None, "status")]


def tell(roster, at_s, half, what):
    if isinstance(what, WindowClosed):
        has_changed = roster.closed(half, what, at_s, at_s)
        reports, old = roster.reports_of(what.end, at_s), roster.receipts.to_carry(what.end)
        speaks = roster.linked[FIRST] is roster.halves[half]
        return has_changed, speaks, reports.by_area, reports.standbys, roster.late_by_end, old
    if what == "poll":
        return roster.take_duties(at_s)
    if what == "status":
        return roster.statuses({}, at_s, at_s), roster.to_ask()
    return roster.forget_times() if what == "step" else getattr(roster, what)(half, at_s)


def check(told):
    lazy, eager = new_roster(), new_roster()
    eager._pairs.put_off = lambda *_: False
    for event in told:
        assert tell(lazy, *event) == tell(eager, *event)


@pytest.mark.parametrize("odd", list(combinations(MESSAGES, 2)))
def test_putting_a_report_off_changes_no_vote_duty_or_status(odd):
    for oddities in product([None, *ODDITIES], repeat=2):
        check(story(dict(zip(odd, oddities, strict=True)), END - WHOLE_S - 2 * STEP_S))


def test_a_standby_with_more_whole_sensors_takes_the_vote_as_soon_as_its_run_is_whole():
    start = END - WHOLE_S - 2 * STEP_S
    check(story({(STANDBY, start + STEP_S): "lost", MESSAGES[2]: {"whole_sensors": 31}}, start))


def test_a_pair_is_not_looked_at_when_its_usual_report_comes(monkeypatch):
    roster = new_roster()
    for event in story({}, END - WHOLE_S - 2 * STEP_S):
        if event[0] < END:
            tell(roster, *event)
    for name in "closed", "choose":
        monkeypatch.delattr(Pair, name)
    tell(roster, *events(FIRST, END)[0])
    assert roster.reports_of(END, END).by_area == {FIRST: b"first"}
