"""Areas that return one by one do not use up a window's turns, and no failover loses the last."""

import pytest
from support.revisions import revising

from bench.notices.cluster import QUIET, fit_of
from bench.protocol import faults
from bench.protocol.trial import warmed_up
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.model import GROWING, OSCILLATING
from swingwatch.ledger.chain import MAX_VERSIONS
from swingwatch.protocol import heard
from swingwatch.protocol.attempt import refusal
from swingwatch.protocol.messages import HandedOver, Subject
from swingwatch.protocol.roster import Roster
from swingwatch.protocol.timing import latest_end, report_pace

END, HOSTILE = 1000, 7


def swing(hz=0.7, mhz=80, kind=GROWING):
    return Participant(fit_of([(hz, mhz, kind)])).report


def versions_after(arrivals, failovers_s=()):
    """Of one window, each with its age. An arrival is an age, an area and its first report."""
    roster = Roster(list(range(100)), HOSTILE, report_pace(0.5))
    written = [refusal(Subject("window", END), "quiet", roster)]
    revisions = revising(roster, written)
    waiting = sorted(arrivals, key=lambda each: -each[0])
    for age_s in (tenths / 10 for tenths in range(6500)):
        while waiting and waiting[-1][0] <= age_s:
            _, area, report = waiting.pop()
            roster.heard.add(area, END, True, report, END + age_s)
        if age_s in failovers_s:
            revisions = revising(roster, written)
            for _, area, report in (each for each in arrivals if each[0] <= age_s):
                roster.heard.add(area, END, True, report, END + age_s)  # a standby heard them too
        roster.heard.rest()
        for record in revisions.with_late_swings(END + age_s):
            record.decided_at = END + age_s
            revisions.published(record)
            written.append(record)
    assert written[-1].version <= MAX_VERSIONS
    return [(record.decided_at - END, record) for record in written[1:]]


def first_age_s(versions, is_it):
    return next(age_s for age_s, record in versions if any(map(is_it, record.notices)))


def returning(from_s, apart_s, areas=10):
    return [(from_s + apart_s * n, 20 + n, swing()) for n in range(areas)]


@pytest.mark.parametrize("from_s", [60, 100, 300])
@pytest.mark.parametrize("apart_s", [0, 0.1, 0.5, 1.5, 6, 20])
def test_areas_that_return_one_by_one_confirm_their_swing_at_once(from_s, apart_s):
    versions = versions_after(returning(from_s, apart_s))
    assert first_age_s(versions, lambda n: n.confirmed) <= from_s + HOSTILE * apart_s + 0.7
    assert first_age_s(versions, lambda n: 29 in n.areas) < 600


@pytest.mark.parametrize("from_s", [5, 15, 50, 100])
@pytest.mark.parametrize("apart_s", [0.1, 1.5, 5])
def test_the_last_to_return_waits_under_a_minute(from_s, apart_s):
    arrivals = [*returning(from_s, apart_s, 6), (from_s + 6 * apart_s, 50, swing(1.3, 200))]
    versions = versions_after(arrivals)
    assert first_age_s(versions, lambda n: 50 in n.areas) <= from_s + 6 * apart_s + 45


def test_a_recent_window_spends_a_saved_turn_on_a_confirmation_at_once():
    versions = versions_after(returning(15, 0.5))
    assert first_age_s(versions, lambda n: n.confirmed) <= 15 + HOSTILE * 0.5 + 0.7


def test_al60_a_confirmation_needs_no_turn():
    lies = [(age_s, n, swing(1.5 + n / 10)) for n, age_s in enumerate((0.5, 2))]
    versions = versions_after([*lies, *returning(0, 0, HOSTILE), (4, 50, swing())])
    assert first_age_s(versions, lambda n: n.confirmed) <= 4.5


def test_a_confirmation_that_finds_every_version_spent_is_turned_away_to_be_listed():
    roster = Roster(list(range(100)), HOSTILE, report_pace(0.5))
    spent = refusal(Subject("window", END), "quiet", roster)
    spent.version, spent.decided_at = 4, END + 3
    for area in range(HOSTILE + 1):
        roster.heard.add(area, END, True, swing(), END + 4)
    assert revising(roster, [spent]).with_late_swings(END + 4) == []
    assert roster.receipts.take()[HOSTILE].turned_away == [(END, True)]


def test_areas_that_joined_after_a_window_are_no_witnesses_of_it():
    record = refusal(Subject("window", END), "quiet", Roster(list(range(10)), 1, report_pace(0.5)))
    roster = Roster(list(range(20)), 2, report_pace(0.5))
    for liar in (18, 19):
        roster.heard.add(liar, END, False, swing(), END + 4)
    assert revising(roster, [record]).with_late_swings(END + 4) == []


def test_a_failover_does_not_let_the_turns_be_spent_faster():
    arrivals = [*returning(100, 1.5, 6), (109, 50, swing(1.3, 200))]
    versions = versions_after(arrivals, failovers_s=(101, 104, 107))
    assert first_age_s(versions, lambda n: 50 in n.areas) < 160


def test_slow_areas_with_nothing_to_say_leave_the_turns_to_those_that_are_cut_off():
    slow = [(age_s, area, QUIET.report) for area, age_s in enumerate((0.5, 2, 5))]
    versions = versions_after(slow + returning(100, 1.5, 6))
    assert first_age_s(versions, lambda n: 25 in n.areas) <= 113


@pytest.mark.parametrize("earlier", [swing(mhz=5), swing(kind=OSCILLATING), swing(hz=1.3)])
def test_a_lesser_swing_that_was_confirmed_does_not_hold_up_a_graver_one(earlier):
    prompt = [(0.5, 60 + n, earlier) for n in range(10)]
    versions = versions_after(prompt + returning(100, 1.5))

    def is_it(n):
        return (n.kind, n.confirmed_mhz, round(n.frequency_hz, 1)) == ("growing", 80, 0.7)

    assert first_age_s(versions, is_it) <= 100 + HOSTILE * 1.5 + 0.7


@pytest.mark.parametrize("ages_s", [(0.5, 2, 5, 20, 70, 80, 90), (61, 62, 64, 75, 120, 130, 140)])
@pytest.mark.parametrize("hz_apart", [0, 0.1])
def test_liars_cannot_take_the_version_that_confirms(ages_s, hz_apart, monkeypatch):
    looks, beside = [], heard.notices_beside
    monkeypatch.setattr(heard, "notices_beside", lambda *given: looks.append(1) or beside(*given))
    lies = [(age_s, n, swing(1.5 + hz_apart * n, 10 + n)) for n, age_s in enumerate(ages_s)]
    versions = versions_after([*lies, *returning(200, 1.5), (590, 50, swing(0.3))])
    assert first_age_s(versions, lambda n: n.confirmed) <= 200 + HOSTILE * 1.5 + 0.7
    assert first_age_s(versions, lambda n: 50 in n.areas) < 597.1
    assert len(looks) <= MAX_VERSIONS


@pytest.mark.slow
@pytest.mark.parametrize("no_ledger_s", [0, 30])
def test_a_failover_at_the_last_turn_loses_no_swing(no_ledger_s):
    cluster = warmed_up(seed=1)
    network, end = cluster.network, latest_end(cluster.network.now_s) + 4
    cluster.respondent = lambda area, end: QUIET
    # Each area's second report, so that the window has used every turn but the last.
    for area, age_s in enumerate((1, 3, 13, 57, 70, 130, 200)):
        network.run_until(end + age_s)
        for name in cluster.coordinators:
            cluster.areas[area]._send(name, HandedOver([(end, False, swing(0.3 + area / 5))]))
    network.run_until(end + 596.5)
    faults.crash(cluster, cluster.leader(), 60)
    if no_ledger_s:
        faults.lose_quorum(cluster, None, no_ledger_s)
    network.run_until(end + 640)
    records = (entry.record() for _, entry in cluster.ledger.written)
    last = [record for record in records if (record.series, record.window.end) == ("window", end)]
    assert {area for notice in last[-1].notices for area in notice.areas} == set(range(7))


def test_a_late_swing_of_a_sealed_window_holds_up_no_other_record():
    cluster = warmed_up(seed=1)
    network, ledger, end = cluster.network, cluster.ledger, latest_end(cluster.network.now_s) + 4
    cluster.respondent = lambda area, end: QUIET
    network.run_until(end + 90)
    ledger.seal(end)
    for name in cluster.coordinators:
        cluster.areas[3]._send(name, HandedOver([(at, False, swing()) for at in (end, end + 2)]))
    network.run_until(end + 101)
    written_at_s = {entry.slot: at_s for at_s, entry in ledger.written}
    assert ("window", end + 2, 2) in written_at_s
    assert all(written_at_s["window", at, 1] < at + 1 for at in range(end + 90, end + 101, 2))
