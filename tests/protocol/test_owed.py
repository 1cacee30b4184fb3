"""A swing that is too late for its own window's record is listed in a later one, and no other."""

from itertools import pairwise

import msgspec
import pytest
from msgspec.structs import replace
from support.revisions import revising

from bench.notices.cluster import AMBIENT_MHZ, QUIET, fit_of
from bench.protocol import faults
from bench.protocol.trial import warmed_up
from swingwatch.alarms.judge import alarm_events
from swingwatch.config import GatewaySettings
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.model import GROWING, OSCILLATING, SUSTAINED
from swingwatch.estimator.report import SWING_LIMITS
from swingwatch.events import find_events
from swingwatch.protocol.attempt import refusal
from swingwatch.protocol.messages import (
    FromArea,
    Health,
    OldSwing,
    Receipt,
    Subject,
    WindowClosed,
)
from swingwatch.protocol.owed import MAX_APART, MAX_CARRIED, MAX_OWED, Owed, Receipts
from swingwatch.protocol.roster import Roster
from swingwatch.protocol.timing import latest_end, report_pace
from swingwatch.record import Claim, EarlierSwing, LateWindow

SWINGING = Participant(fit_of([(1.13, 200, GROWING)]))


def swinging(areas, for_s):
    cluster = warmed_up(seed=1)
    first = latest_end(cluster.network.now_s) + 4
    ends = range(first, first + for_s, 2)
    cluster.respondent = lambda area, end: SWINGING if area in areas and end in ends else QUIET
    return cluster, ends


def run(cluster, for_s):
    cluster.network.run_until(cluster.network.now_s + for_s)
    return [entry.record() for _, entry in cluster.ledger.written]


def carried(records):
    return [each for record in records if record.version == 1 for each in record.earlier_swings]


def ends_carried(records):
    return [end for each in carried(records) for end in range(each.first_end, each.last_end + 1, 2)]


def cut_off(cluster, for_s):
    faults._cut(cluster, "area-3", cluster.coordinators, for_s, ways=(1, -1))


def no_ledger(cluster, for_s):
    faults.lose_quorum(cluster, None, for_s)


def no_coordinator(cluster, for_s):
    for coordinator in cluster.coordinators.values():
        faults.crash(cluster, coordinator, for_s)


def failover(cluster, for_s):
    cluster.network.after(for_s, lambda: faults.crash(cluster, cluster.leader(), 5))


def deaf_leader(cluster, for_s):
    faults._cut(cluster, "area-3", [cluster.leader().name], for_s, ways=(1, -1))


@pytest.mark.slow
@pytest.mark.parametrize("fault", [cut_off, no_ledger, no_coordinator])
def test_a_swing_that_is_12_minutes_late_is_listed_once_with_its_own_time(fault):
    cluster, ends = swinging({3}, 16)
    fault(cluster, 720)
    run(cluster, 740)
    no_coordinator(cluster, 5)  # the next ones know nothing of it, and the area hands over again
    records = run(cluster, 30)
    figures = {"kind": "growing", "frequency_hz": 1.13, "amplitude_mhz": 200}
    claim = Claim(3, 1.13, 200, None, 200 / AMBIENT_MHZ, log_odds=0)
    windows = tuple(LateWindow(end, claim) for end in ends)
    assert carried(records) == [
        EarlierSwing(area=3, first_end=ends[0], last_end=ends[-1], windows=windows, **figures)
    ]
    carrier = next(record for record in records if record.earlier_swings)
    assert not carrier.notices and carrier.reason != "unmeasured_swing"


@pytest.mark.slow
@pytest.mark.parametrize("cut_s", [500, 700])
def test_every_window_of_a_swing_that_is_too_long_to_hand_over_is_told(cut_s):
    cluster, ends = swinging({3}, cut_s - 10)
    cut_off(cluster, cut_s)
    records = run(cluster, cut_s + 320)
    in_own = {record.window.end for record in records if record.notices}
    later = ends_carried(records)
    assert sorted([*in_own, *later]) == list(ends)


def test_tm24_a_swing_of_a_window_that_was_sealed_early_is_listed_at_once():
    cluster, ends = swinging({3}, 16)
    ledger = cluster.ledger
    cut_off(cluster, 100)
    run(cluster, 90)
    ledger.seal(ends[3])
    records = run(cluster, 20)
    later = ends_carried(records)
    assert later == list(ends[:4])
    assert {record.window.end for record in records if record.notices} == set(ends[4:])


def test_ck2_windows_that_are_sealed_while_their_revisions_wait_lose_no_swing():
    """The ledger stalls as the cut ends, and is sealed as soon as the next leader has begun."""
    cluster, ends = swinging({3}, 84)
    cut_off(cluster, 90)
    run(cluster, 90.4)
    no_ledger(cluster, 25)
    run(cluster, 24)
    faults.crash(cluster, cluster.leader(), 5)
    cluster.ledger.seal(ends[12])
    records = run(cluster, 15)
    assert ends_carried(records) == list(ends[:13])
    assert {record.window.end for record in records if record.notices} == set(ends[13:])


@pytest.mark.parametrize("cut_s", [100, pytest.param(720, marks=pytest.mark.slow)])
def test_pc7_a_swing_that_misses_its_records_is_a_confirmed_event_and_alarm(cut_s):
    cluster, ends = swinging({2, 3}, 16)
    cut_off(cluster, cut_s)
    faults._cut(cluster, "area-2", cluster.coordinators, cut_s + 10)
    run(cluster, cut_s - 10)
    cluster.ledger.seal(ends[-1])
    records = run(cluster, 30)
    (event,) = (each for each in find_events(records) if each.frequency_hz == 1.13)
    assert (event.start, event.end, event.confirmed_mhz) == (ends[0], ends[-1], 200)
    alarms = (each.alarm for each in alarm_events(records, GatewaySettings(), {}))
    assert any(each.confirmed and each.frequency_hz == 1.13 for each in alarms)


def test_an_area_that_reaches_only_the_standbys_has_its_old_swing_listed_once():
    cluster, ends = swinging({3}, 16)
    cut_off(cluster, 90)
    deaf_leader(cluster, 200)
    run(cluster, 85)
    cluster.ledger.seal(ends[-1])
    assert ends_carried(run(cluster, 25)) == list(ends)


@pytest.mark.slow
@pytest.mark.parametrize("is_sealed", [False, True])
def test_a_swing_that_misses_its_records_raises_one_alarm(is_sealed):
    cluster, ends = swinging({3}, 16)
    ledger = cluster.ledger
    cut_off(cluster, 100 if is_sealed else 720)
    run(cluster, 90)
    if is_sealed:
        ledger.seal(ends[-1])
    events = alarm_events(run(cluster, 800), GatewaySettings(), {})
    own = [each for each in events if each.alarm.frequency_hz == 1.13]
    assert [each.event for each in own] == ["raised", "cleared"]
    alarm = own[0].alarm
    assert (alarm.level, alarm.areas, alarm.earlier_ends[0]) == ("alert", [3], ends[0])


@pytest.mark.parametrize("fault", [cut_off, no_ledger, no_coordinator, failover, deaf_leader])
def test_a_swing_that_reached_its_own_records_gets_its_receipts(fault):
    cluster, _ = swinging({2, 3}, 16)
    fault(cluster, 24)
    run(cluster, 22)
    assert fault in (failover, deaf_leader) or cluster.areas[3].machine._owed.since() is not None
    run(cluster, 50)
    assert [each.machine._owed.since() for each in cluster.areas.values()] == [None] * 10


def test_no_receipt_is_given_for_a_swing_that_the_ledger_lacks():
    roster = Roster(list(range(10)), 1, report_pace(0.5))
    first = replace(refusal(Subject("window", 1000), "quiet", roster), silent=[3, 4])
    revisions = revising(roster, [first])

    def receipts():
        revisions.with_late_swings(1001)
        return {area: each.reports for area, each in roster.receipts.take().items()}

    def hear(area, is_first):
        report = Participant(fit_of([(0.3 + area / 5, 50, GROWING)])).report
        roster.heard.add(area, 1000, is_first, report, 1001)

    hear(3, True)
    hear(5, False)
    [second] = revisions.with_late_swings(1001)
    assert receipts() == {}
    hear(4, True)
    hear(6, False)
    revisions.published(second)
    assert receipts() == {3: [(1000, True)], 5: [(1000, False)]}


def test_a_revision_keeps_the_earlier_swings_of_the_version_before():
    roster = Roster(list(range(10)), 1, report_pace(0.5))
    roster.receipts.heard(3, OldSwing(100, 120, "growing", 1.13, 200))
    solved = refusal(Subject("window", 1000), "too_few_areas", roster)
    first = replace(solved, earlier_swings=roster.receipts.to_carry(1000))
    better = replace(solved, reason="quiet", silent=[])
    second = revising(roster, [first]).after_refit(better, {}, 1010)
    assert second.reason == "quiet" and second.earlier_swings == first.earlier_swings != []


def offering(swing):
    return WindowClosed(1000, b"", 1000.0, None, None, Health(), old_swing=swing)


def test_liars_only_delay_an_honest_areas_old_swing_and_cannot_swell_a_record():
    roster, receipts, liars = Roster([0], 0, report_pace(0.5)), Receipts(), range(100)
    for end in range(1000, 1000 + 2 * (len(liars) // MAX_CARRIED + 1), 2):
        for liar in liars:
            receipts.heard(liar, OldSwing(0, end - 2, "growing", 0.5, 1e4))
        receipts.heard(500, OldSwing(100, 120, "oscillating", 1.13, 2))
        record = refusal(Subject("window", end), "quiet", roster)
        record.earlier_swings = receipts.to_carry(end)
        receipts.published(record)
        assert len(record.earlier_swings) == MAX_CARRIED
    assert 500 in [each.area for each in record.earlier_swings]


@pytest.mark.parametrize("ends", [(100, 1000), (100, 5000), (120, 100)])
def test_an_earlier_swing_is_earlier(ends):
    receipts = Receipts()
    receipts.heard(3, OldSwing(*ends, "growing", 1.13, 200))
    assert receipts.to_carry(1000) == []


@pytest.mark.parametrize("size", [float("nan"), float("inf"), -1.0])
def test_a_size_that_no_record_can_hold_is_a_malformed_message(size):
    sent = msgspec.msgpack.encode(offering(OldSwing(100, 120, "growing", 1.13, size)))
    with pytest.raises(msgspec.ValidationError):
        msgspec.msgpack.decode(sent, type=FromArea)


def test_a_lost_receipt_is_sent_again_and_the_swing_is_not_listed_again():
    roster, swing = Roster([3], 0, report_pace(0.5)), OldSwing(100, 120, "growing", 1.13, 200)
    receipts, record = roster.receipts, refusal(Subject("window", 1000), "quiet", roster)
    receipts.heard(3, swing)
    receipts.published(replace(record, earlier_swings=receipts.to_carry(1000)))
    for end in (1000, 1002):
        assert receipts.take() == {3: Receipt([], swing)}
        receipts.heard(3, swing)
        assert receipts.to_carry(end + 2) == []


def test_a_link_that_flaps_does_not_keep_an_older_swing_from_being_offered():
    area, offered = Owed(), set()
    for end in range(1000, 1200, 2):
        area.add(end, True, SWINGING.report)
    for _ in range(4):
        offered |= (keys := {each[:2] for each in area.offer_afresh().reports})
        area.settle(Receipt(list(keys), None))
    assert len(offered) == 100


def all_offered(area, now_s):
    swings = []
    while swing := area.old_swing(now_s):
        sent = msgspec.msgpack.encode(offering(swing))
        swings.append(msgspec.msgpack.decode(sent, type=FromArea).old_swing)
        area.settle(Receipt([], swings[-1]))
    return swings


@pytest.mark.slow
def test_an_area_keeps_all_the_swings_of_a_long_cut_in_bounded_room():
    area, said = Owed(), []
    for number, end in enumerate(range(1000, 40_000, 30)):
        swing = 0.2 + number % 7 / 5, 1 + number % 11, (OSCILLATING, SUSTAINED)[number % 2]
        said.append((end, *swing))
        area.add(end, True, Participant(fit_of([swing])).report)
        area.old_swing(end)
    area.add(40_000, False, Participant(fit_of([(9, 1e9, GROWING)])).report)
    gravest, *swings = all_offered(area, 50_000)
    assert (gravest.frequency_hz, gravest.amplitude_mhz) == (9, SWING_LIMITS["mhz"][1])
    assert len(swings) == 2 * MAX_APART
    assert sum(one.kind != other.kind for one, other in pairwise(swings)) == 1
    for end, hz, mhz, kind in said:
        assert any(
            each.first_end <= end <= each.last_end
            and (each.kind == "sustained") == (kind == SUSTAINED)
            and abs(each.frequency_hz - hz) < 1e-4
            and each.amplitude_mhz >= mhz
            for each in swings
        )


def test_zr1_healthy_swings_leave_a_warning_the_room_for_its_windows(monkeypatch):
    monkeypatch.setattr("swingwatch.protocol.owed.MAX_APART", 5)
    area, sizes = Owed(), [9] * 18 + [36] * 3 + [9] * 10
    for end in range(1000, 1600, 60):
        area.add(end, True, Participant(fit_of([(0.3, 2, OSCILLATING)])).report)
    for number, mhz in enumerate(sizes):
        area.add(2000 + 2 * number, True, Participant(fit_of([(0.7, mhz, SUSTAINED)])).report)
    windows = [
        w for each in all_offered(area, 9000) if each.kind == "sustained" for w in each.windows
    ]
    assert [each.claim.amplitude_mhz for each in sorted(windows, key=lambda w: w.end)] == sizes


def test_swings_from_a_time_that_was_ahead_take_bounded_room_and_hold_up_no_others():
    area = Owed()
    for end in range(10**6, 10**6 + 2 * MAX_OWED + 20, 2):
        area.add(end, True, SWINGING.report)
    area.add(100, True, Participant(fit_of([(0.5, 5, SUSTAINED)])).report)
    assert [each.last_end for each in all_offered(area, 1000)] == [100]
    assert len(area._reports) == MAX_OWED


@pytest.mark.slow
def test_a_swing_while_no_time_could_be_confirmed_is_listed_however_long_that_lasted():
    cluster = warmed_up(seed=1)
    for node in (*cluster.coordinators.values(), *cluster.areas.values()):
        faults.crash(cluster, node, 60)
    down = [area for number, area in cluster.areas.items() if number != 3]
    for area in down:
        area.stamps_error_s = None
    first = latest_end(cluster.network.now_s) + 80
    ends = range(first, first + 16, 2)
    cluster.respondent = lambda area, end: SWINGING if area == 3 and end in ends else QUIET
    assert run(cluster, 800)[-1].window.end < first
    for area in down:
        area.stamps_error_s = 0.0
    assert ends_carried(run(cluster, 20)) == list(ends)


def test_js46_a_swing_in_the_gap_of_a_recovery_gets_its_event():
    cluster, ends = swinging({2, 3}, 16)
    faults.lose_quorum(cluster, None, 50)
    run(cluster, 49)
    head = cluster.ledger.head
    cluster.ledger.head = replace(head, lost_after=head.last_window_end)
    records = run(cluster, 20)
    assert not any(record.window.end in ends for record in records)
    (event,) = (each for each in find_events(run(cluster, 70)) if each.frequency_hz == 1.13)
    assert (event.start, event.end, event.confirmed_mhz) == (ends[0], ends[-1], 200)
