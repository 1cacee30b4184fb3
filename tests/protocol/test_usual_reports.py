"""A pair is told of its usual report only later, and nobody can see the difference."""

from random import Random

import pytest

from swingwatch.arrays import STEP_S
from swingwatch.protocol.messages import Health, OldSwing, WindowClosed
from swingwatch.protocol.pairs import WHOLE_S, Pair
from swingwatch.protocol.roster import Roster
from swingwatch.protocol.timing import report_pace

AREAS = list(range(6))
HALVES = [*AREAS, *(~area for area in AREAS)]
ENDS = range(1000, 1600, STEP_S)


def new_roster():
    return Roster(AREAS, 1, report_pace(0.1), AREAS)


def usual(half, end):
    said = WindowClosed(end, b"" if half < 0 else b"%d" % half, end, end, None, Health(30, 30))
    said.is_resting, said.whole_sensors = half < 0, 30
    return end + 0.05 + said.is_resting, half, said


def odd(half, end, chance):
    at_s, _, said = usual(half, end)
    swing = OldSwing(end - 100, end - 90, "growing", 1.0, 20.0)
    changes = [
        {"report": b"", "is_resting": False},
        {"report": b"%d" % half, "is_resting": chance.random() < 0.3},
        {"health": Health(30, chance.choice([29, 31]))},
        {"whole_sensors": chance.choice([None, 29, 31])},
        {"end": end + chance.choice([-2, -1, 2])},
        {"old_swing": swing},
        {"late_span_s": (end - 5, end - 4)},
    ]
    for change in chance.sample(changes, chance.randrange(3)):
        for name, value in change.items():
            setattr(said, name, value)
    return at_s + chance.choice([0, 0, -1, 0.2, 0.7, 1.5, 3.9]), half, said


def story(chance):
    events = []
    for end in ENDS:
        for half in HALVES:
            is_odd = chance.random() < (0.2 if half < 0 else 0.03)
            events += [odd(half, end, chance) for _ in range(chance.choice([0, 1, 1, 2]) * is_odd)]
            events += [usual(half, end)] * (not is_odd or chance.random() < 0.3)
        events += [(end + after_s, None, "poll") for after_s in (0, 0.15, 0.3, 0.9)]
        for what, share in ("status", 0.2), ("link_down", 0.03), ("link_up", 0.03), ("step", 0.003):
            if chance.random() < share:
                events.append((end + chance.uniform(0, STEP_S), chance.choice(HALVES), what))
    return sorted(events, key=lambda event: event[0])


def tell(roster, at_s, half, what):
    if what == "poll":
        return roster.take_duties(at_s)
    if what == "status":
        return roster.statuses({}, at_s, at_s), roster.to_ask()
    if what == "step":
        return roster.forget_times()
    if isinstance(what, str):
        return getattr(roster, what)(half, at_s)
    has_changed, reports = roster.closed(half, what, at_s, at_s), roster.reports_of(what.end, at_s)
    waits = reports.quorum.closes_at_s, roster.late_by_end, roster.receipts.to_carry(what.end)
    speakers = [half for half, own in roster.halves.items() if own in roster.linked.values()]
    return has_changed, reports.by_area, reports.standbys, waits, speakers, roster.clocks()


@pytest.mark.parametrize("seed", range(4))
def test_putting_a_report_off_changes_no_vote_duty_wait_or_status(seed):
    lazy, eager, put_off = new_roster(), new_roster(), 0
    eager._pairs.put_off = lambda *_: False
    for event in story(Random(seed)):
        before = len(lazy._pairs._put_off)
        assert tell(lazy, *event) == tell(eager, *event)
        put_off += len(lazy._pairs._put_off) > before
    assert put_off > len(ENDS)


def test_no_pair_is_looked_at_while_the_usual_reports_come_in(monkeypatch):
    roster, last = new_roster(), ENDS[WHOLE_S // STEP_S + 1]
    for end in range(ENDS.start, last, STEP_S):
        for half in HALVES:
            tell(roster, *usual(half, end))
    for name in "closed", "choose":
        monkeypatch.delattr(Pair, name)
    for area in AREAS:
        tell(roster, *usual(area, last))
    assert list(roster.reports_of(last, last).by_area) == AREAS
