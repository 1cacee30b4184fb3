"""A swing that is reported while no record can be written still reaches its window's record."""

from dataclasses import replace

import pytest
from support.revisions import revising
from support.scenes import alarms_of, records_of, swinging

from bench.notices.cluster import QUIET, fit_of
from bench.protocol import faults
from bench.protocol.trial import warmed_up
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.model import GROWING
from swingwatch.ledger.chain import MAX_VERSIONS
from swingwatch.protocol.attempt import refusal
from swingwatch.protocol.messages import Subject
from swingwatch.protocol.roster import Roster
from swingwatch.protocol.timing import latest_end, report_pace

SWINGING = Participant(fit_of([(1.13, 200, GROWING)]))


def no_coordinator(cluster, for_s):
    for coordinator in cluster.coordinators.values():
        faults.crash(cluster, coordinator, for_s)


def all_paused(cluster, for_s):
    for coordinator in cluster.coordinators.values():
        faults.pause(cluster, coordinator, for_s)


def area_cut_off(cluster, for_s):
    faults._cut(cluster, "area-3", cluster.coordinators, for_s)


def no_ledger(cluster, for_s):
    faults.lose_quorum(cluster, None, for_s)


def no_ledger_and_then_no_coordinator(cluster, for_s):
    no_ledger(cluster, for_s)
    cluster.network.after(for_s - 5, lambda: no_coordinator(cluster, 6))


def no_ledger_and_a_deaf_leader(cluster, for_s):
    """Both standbys hear every area. The leader's links return only after the ledger has."""
    network, leader = cluster.network, cluster.leader().name
    pairs = [(area.name, leader)[::way] for area in cluster.areas.values() for way in (1, -1)]
    no_ledger(cluster, for_s)
    network.cuts.update(pairs)
    network.after(for_s + 10, lambda: network.cuts.subtract(pairs))
    for delay_s in (faults.NOTICE_CUT_S, for_s + 10 + faults.REDIAL_S):
        network.after(delay_s, cluster.relink)


def records_of_a_swing_during(fault, for_s, swinging, then_s=62):
    """The standing records of the outage's windows. The swing is over before the outage is."""
    cluster = warmed_up(seed=1)
    network = cluster.network
    ends = range(latest_end(network.now_s) + 2, int(network.now_s + for_s), 2)
    cluster.respondent = lambda area, end: SWINGING if area in swinging and end in ends else QUIET
    fault(cluster, for_s)
    network.run_until(network.now_s + for_s + then_s)
    records = [entry.record() for _, entry in cluster.ledger.written]
    standing = {r.window.end: r for r in records if r.series == "window"}
    return [standing[end] for end in ends]


@pytest.mark.parametrize(
    ("fault", "for_s"),
    [
        (no_coordinator, 6),
        (no_coordinator, 28),
        (no_coordinator, 50),
        (no_coordinator, 340),
        (all_paused, 20),
        (area_cut_off, 8),
        (area_cut_off, 50),
        (no_ledger, 90),
        (no_ledger_and_then_no_coordinator, 90),
        (no_ledger_and_a_deaf_leader, 85),
    ],
)
def test_one_areas_swing_is_in_every_window_of_the_outage(fault, for_s):
    for record in records_of_a_swing_during(fault, for_s, {3}):
        assert [(n.kind, n.amplitude_mhz, n.areas) for n in record.notices] == [
            ("growing", 200, [3])
        ]
        assert record.reason != "quiet"


@pytest.mark.parametrize("for_s", [10, 70])
def test_witnesses_that_link_again_one_by_one_confirm_their_swing(for_s):
    def fault(cluster, for_s):
        no_coordinator(cluster, for_s)
        area_cut_off(cluster, for_s + 1.5)

    for record in records_of_a_swing_during(fault, for_s, {2, 3}):
        assert (record.notices[-1].confirmed_mhz, record.notices[-1].witnesses) == (200, 2)


def test_the_few_areas_that_hand_over_do_not_make_the_main_grid_an_island():
    def swinging_at(mean_hz):
        return Participant(replace(fit_of([(0.5, 50, GROWING)]), means_hz=(mean_hz, mean_hz)))

    roster = Roster(list(range(10)), 1, report_pace(0.5))
    for area, mean_hz in enumerate([60.2, 60.2, 60.2, 60.0]):
        roster.heard.add(area, 100, True, swinging_at(mean_hz).report, 130)
    record = refusal(Subject("window", 100), "missed_deadline", roster)
    assert [notice.kind for notice in record.notices] == ["growing"]


@pytest.mark.parametrize("for_s", [20, 50, 200])
def test_revisions_that_were_owed_when_the_coordinators_failed_are_written(for_s):
    def fault(cluster, cut_for_s):
        area_cut_off(cluster, cut_for_s + 1)
        cluster.network.after(cut_for_s, lambda: no_coordinator(cluster, for_s))

    cut_for_s = 30
    for record in records_of_a_swing_during(fault, cut_for_s, {3}, then_s=for_s + 10):
        assert [notice.areas for notice in record.notices] == [[3]]


def cut_off_and_a_new_leader(cluster, for_s):
    area_cut_off(cluster, for_s)
    cluster.network.after(for_s - 9, lambda: faults.crash(cluster, cluster.leader(), 3))


def cut_off_and_for_good_from_the_leader(cluster, for_s):
    area_cut_off(cluster, for_s)
    faults._cut(cluster, "area-3", [cluster.leader().name], for_s + 100)


def cut_off_and_all_restarted(cluster, for_s):
    area_cut_off(cluster, for_s)
    cluster.network.after(for_s - 9, lambda: no_coordinator(cluster, 20))


@pytest.mark.parametrize(
    ("fault", "for_s"),
    [
        (area_cut_off, 90),
        pytest.param(area_cut_off, 340, marks=pytest.mark.slow),
        (cut_off_and_a_new_leader, 130),
        (cut_off_and_for_good_from_the_leader, 90),
        (cut_off_and_all_restarted, 90),
    ],
)
def test_the_swing_of_an_area_that_is_cut_off_for_minutes_is_recorded(fault, for_s):
    for record in records_of_a_swing_during(fault, for_s, {3}, then_s=24):
        assert [notice.areas for notice in record.notices] == [[3]]
        assert record.reason != "quiet"


def test_a_long_cut_off_witness_confirms_what_another_reported_at_the_time():
    for record in records_of_a_swing_during(area_cut_off, 90, {2, 3}, then_s=6):
        assert (record.notices[-1].confirmed_mhz, record.notices[-1].witnesses) == (200, 2)


@pytest.mark.parametrize("refitted", [0, 2])
def test_liars_that_use_up_every_turn_only_delay_a_long_cut_off_areas_swing(refitted):
    roster = Roster(list(range(100)), 10, report_pace(0.5))
    first = refusal(Subject("window", 1000), "quiet", roster)
    first.version += refitted
    revisions, written = revising(roster, [first]), []
    for now_s in range(1001, 1600):
        if (liar := len(written)) < 10:
            lie = Participant(fit_of([(0.2 + 0.07 * liar, 50, GROWING)]))
            roster.heard.add(liar, 1000, False, lie.report, now_s)
        if now_s == 1100:
            roster.heard.add(50, 1000, True, SWINGING.report, now_s)
        roster.heard.rest()
        for record in revisions.with_late_swings(now_s):
            revisions.published(record)
            written.append(record)
    assert written[-1].version <= MAX_VERSIONS
    assert any(notice.areas == [50] for notice in written[-1].notices)


def test_revisions_of_old_windows_leave_the_alarm_of_a_present_swing_alone():
    records = records_of([{}] * 100 + [swinging(range(10, 20), (0.7, 200, GROWING))] * 10)
    old = records_of([swinging(range(10, 20), (1.13, 200, GROWING))] * 20)
    for record in old:
        record.version = 2
    events = alarms_of([*records[:-2], *old, *records[-2:]])
    assert [(each.event, each.alarm.kind) for each in events if each.alarm.frequency_hz < 1] == [
        (each.event, each.alarm.kind) for each in alarms_of(records)
    ]
