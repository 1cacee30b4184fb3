"""The table of wrong clocks in docs/architecture.md, for coordinators and areas."""

from itertools import permutations
from random import Random

import pytest
from support.known import xfail_always

from bench.notices.cluster import fit_of
from bench.protocol import faults
from bench.protocol.cluster import Cluster
from bench.protocol.ledger import MemoryLedger
from bench.protocol.network import Network
from bench.protocol.trial import AREAS, START_S, fits
from swingwatch.arrays import WINDOW_S
from swingwatch.cluster.local import lay_out
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.model import GROWING
from swingwatch.phasor.clock import RUNNING_S
from swingwatch.protocol.area import Fitted
from swingwatch.protocol.follower import AreaClock, Bounds
from swingwatch.protocol.messages import ClusterTime
from swingwatch.protocol.status import clocks_problem

HOUR_S, DAY_S = 3600, 24 * 3600
ERRORS_S = [sign * size_s for size_s in (40, HOUR_S, 2 * DAY_S) for sign in (1, -1)]
ONE_SERVER, SEVERAL = "127.0.0", "10.0.0"
each_error = pytest.mark.parametrize("error_s", ERRORS_S)
each_moment = pytest.mark.parametrize("at_start", [True, False], ids=["start", "running"])


class Site:
    def __init__(self, hosts, stamps_error_s=0.0, sample_wait_s=None):
        self.network = Network(Random(1), START_S)
        self.ledger = MemoryLedger(self.network, fencing=True)
        config, respondents = lay_out(AREAS, hosts, 0), [each for each, _ in fits()]
        config.estimator.sample_wait_s = sample_wait_s or config.estimator.sample_wait_s
        self.cluster = Cluster(config, respondents, self.network, self.ledger)
        self.coordinators = list(self.cluster.coordinators.values())
        self.areas = list(self.cluster.areas.values())
        self.nodes = self.coordinators + self.areas
        self.set_stamps(stamps_error_s)
        self.restart(self.nodes, 0)
        self.wait(6)

    def wait(self, seconds):
        self.network.run_until(self.network.now_s + seconds)

    def restart(self, processes, after_s):
        for process in processes:
            faults.crash(self.cluster, process, after_s)
        self.wait(after_s)

    def set_clocks(self, processes, error_s):
        for process in processes:
            process.clock_error_s = error_s

    def set_stamps(self, error_s):
        for area in self.areas:
            area.stamps_error_s = error_s

    def records_of_the_next(self, seconds):
        """First versions. None of them, or of those before, is early or an old estimate."""
        already = len(self.ledger.written)
        self.wait(seconds)
        found = []
        for number, (at_s, entry) in enumerate(self.ledger.written):
            if (entry.slot.series, entry.slot.version) == ("window", 1):
                record = entry.record()
                assert at_s > record.window.end - 0.1, "the future is recorded"
                assert not record.modes or at_s < record.window.end + 4, "an estimate is old"
                found += [record] * (number >= already)
        return found

    def answers(self):
        records = self.records_of_the_next(6)
        return len(records) == 3 and all(record.modes for record in records)

    def refuses(self):
        return [record.reason for record in self.records_of_the_next(6)] == ["too_few_areas"] * 3

    def statuses(self):
        return [each.machine.status(each.steady_s) for each in self.coordinators]

    def is_sure_of(self, time_s):
        return all(
            abs(status.cluster_time_s - time_s) < 0.7
            and not (status.may_be_behind or status.samples_ahead_s)
            for status in self.statuses()
        )

    def says_that_the_samples_are_ahead_by(self, ahead_s):
        said_s = [status.samples_ahead_s for status in self.statuses()]
        return said_s == pytest.approx([ahead_s] * 3, abs=1)


@pytest.mark.slow
@each_error
@pytest.mark.parametrize("hosts", [ONE_SERVER, SEVERAL])
def test_a_step_of_every_machines_clock_costs_no_window(hosts, error_s):
    site = Site(hosts)
    site.set_clocks(site.nodes, error_s)
    assert all(site.answers() for _ in range(3))
    site.restart([site.cluster.leader()], 1)  # it takes its time from the others
    site.wait(3)
    site.restart([site.cluster.leader()], 1)
    assert site.answers()
    site.set_clocks(site.nodes, 0)
    assert all(site.answers() for _ in range(2))


@pytest.mark.slow
@each_error
@pytest.mark.parametrize("hosts", [ONE_SERVER, SEVERAL])
def test_a_start_with_every_clock_wrong_says_so_and_answers_once_they_are_right(hosts, error_s):
    site = Site(hosts)
    site.set_clocks(site.nodes, error_s)
    site.restart(site.nodes, 5)
    assert not any(record.modes for record in site.records_of_the_next(60))
    assert site.says_that_the_samples_are_ahead_by(-error_s)
    site.set_clocks(site.nodes, 0)
    site.wait(14)
    assert site.answers()
    assert site.says_that_the_samples_are_ahead_by(None)


@pytest.mark.slow
@each_error
@each_moment
@pytest.mark.parametrize("wrong", [1, 2])
def test_one_or_two_wrong_coordinators_are_outvoted(wrong, at_start, error_s):
    site = Site(SEVERAL)
    site.set_clocks([*site.coordinators[:wrong], *site.areas[:3]], error_s)
    if at_start:
        site.restart(site.nodes, 5)
        site.wait(8)
    assert all(site.answers() for _ in range(3))


@pytest.mark.slow
@each_error
@each_moment
@pytest.mark.parametrize("hosts", [ONE_SERVER, SEVERAL])
def test_wrong_stamps_give_no_estimate_and_answers_return_with_right_ones(hosts, at_start, error_s):
    site = Site(hosts)
    site.set_stamps(error_s)
    if at_start:
        site.restart(site.nodes, 5)
    site.wait(4)
    assert not any(record.modes for record in site.records_of_the_next(20))
    assert site.says_that_the_samples_are_ahead_by(error_s)
    assert site.refuses() or (at_start and error_s < 0)
    site.set_stamps(0)
    site.wait(8)
    assert site.answers()


@pytest.mark.parametrize("late_s", [0.3, 3, 9, 25])
def test_a_late_stream_confirms_the_time_and_does_not_back_a_step(late_s):
    site = Site(ONE_SERVER, -late_s)
    assert all(status.is_time_confirmed for status in site.statuses())
    site.wait(2 * late_s)  # for the first claim, and then for the first window
    assert site.records_of_the_next(6)
    site.set_clocks(site.nodes, 3)
    assert len(site.records_of_the_next(20)) == 10


@pytest.mark.parametrize("late_s", [1.5, 3, 9, 25])
def test_records_wait_for_samples_that_were_always_late_and_say_so(late_s):
    site = Site(SEVERAL, -late_s)
    site.wait(2 * late_s + 4)
    epoch = site.cluster.leader().machine._peers.epoch
    records = site.records_of_the_next(20)
    assert len(records) == 10 and site.cluster.leader().machine._peers.epoch == epoch
    for record in records:
        assert late_s - 0.1 <= record.decided_at - record.window.end < late_s + 0.5
        assert late_s < 2 or record.samples_late_s == pytest.approx(late_s, abs=0.2)
    assert any(entry.slot.series == "ambient" for _, entry in site.ledger.written)


@pytest.mark.parametrize("late_s", [9, None])
def test_samples_that_fall_behind_hold_up_no_refusal_even_after_a_failover(late_s):
    site = Site(SEVERAL)
    site.set_stamps(late_s and -late_s)
    for coordinator in site.coordinators:
        site.restart([coordinator], 1)
        site.wait(3)
    assert site.refuses()


def test_a_server_that_starts_a_little_ahead_records_no_window_before_its_end():
    """JS6. Its prompt streams look late."""
    site = Site(ONE_SERVER)
    site.set_clocks(site.nodes, 8)
    site.restart(site.nodes, 15)
    assert site.records_of_the_next(45)
    site.set_clocks(site.nodes, 0)
    site.wait(14)
    assert site.answers()


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(6))
def test_no_clocks_make_a_record_precede_its_window_while_the_sensors_are_right(seed):
    chance = Random(seed)
    site = Site(chance.choice([ONE_SERVER, SEVERAL]))
    for _ in range(10):
        error_s = chance.choice([0, 0.9, 1.5, 3, 8, 29, 40, HOUR_S, -3, -40])
        site.set_clocks(site.nodes if chance.random() < 0.7 else site.nodes[:2], error_s)
        site.set_stamps(chance.choice([0, 0, -1, -9, None]))
        site.areas[0].stamps_error_s = error_s  # a liar backs the clocks
        if chance.random() < 0.6:
            site.restart(chance.choice([site.nodes, site.coordinators, site.nodes[:1]]), 3)
        site.records_of_the_next(chance.uniform(3, 16))
    site.set_clocks(site.nodes, 0)
    site.set_stamps(0)
    site.wait(20)
    assert site.answers()


@pytest.mark.parametrize("hosts", [ONE_SERVER, SEVERAL])
def test_a_dead_concentrator_stops_no_refusal_and_lets_no_step_through(hosts):
    site = Site(hosts)
    site.set_stamps(None)
    site.wait(10)
    assert site.refuses()
    site.set_clocks(site.nodes, HOUR_S)
    assert all(site.refuses() for _ in range(4))


@pytest.mark.slow
@pytest.mark.parametrize("error_s", [0, 8, 40, HOUR_S])
@pytest.mark.parametrize("stops_s", [5, 100])
@pytest.mark.parametrize("who", ["nodes", "coordinators"])
def test_after_a_start_with_no_samples_the_gap_is_filled_once_they_come(who, stops_s, error_s):
    site = Site(ONE_SERVER)
    site.set_stamps(None)
    site.set_clocks(site.nodes, error_s)
    site.restart(getattr(site, who), stops_s)
    assert not site.records_of_the_next(25)
    assert not any(status.is_time_confirmed for status in site.statuses())
    site.set_clocks(site.nodes, 0)
    site.set_stamps(0)
    assert len(site.records_of_the_next(8)) >= (stops_s + 25) // 2
    assert site.answers()


@pytest.mark.slow
@pytest.mark.parametrize("error_s", [40, HOUR_S, 2 * DAY_S])
@pytest.mark.parametrize(("hosts", "has_liar"), [(ONE_SERVER, True), (SEVERAL, False)])
def test_machines_that_are_up_before_the_concentrator_do_not_record_the_future(
    hosts, has_liar, error_s
):
    site = Site(hosts)
    site.set_stamps(None)
    site.areas[0].stamps_error_s = error_s if has_liar else None
    site.set_clocks(site.nodes, error_s)
    site.restart(site.nodes, 5)
    site.records_of_the_next(60)
    assert not any(status.is_time_confirmed for status in site.statuses())
    site.set_clocks(site.nodes, 0)
    site.set_stamps(0)
    site.wait(8)
    assert site.answers()


def test_liars_cannot_pass_for_areas_that_kept_the_time():
    site = Site(ONE_SERVER)
    site.set_stamps(None)
    site.set_clocks(site.nodes, HOUR_S)
    site.restart(site.nodes, 5)
    site.wait(1)
    liar = site.areas[0]
    liar.machine.received("", ClusterTime(liar.wall_s, None, True), liar.steady_s, liar.wall_s)
    assert not site.records_of_the_next(30)


def test_a_few_areas_with_right_stamps_confirm_the_time_though_most_are_behind():
    site = Site(SEVERAL)
    site.set_stamps(-55)
    site.restart(site.nodes, 5)
    site.wait(12)
    assert all(status.areas_connected == AREAS for status in site.statuses())
    for area in site.areas[:3]:
        area.stamps_error_s = 0
    site.wait(6)
    assert len(site.records_of_the_next(6)) == 3


@pytest.mark.parametrize("is_suspend", [True, False])
def test_a_jump_ahead_is_in_doubt_until_the_samples_show_what_it_was(is_suspend):
    site = Site(ONE_SERVER)
    site.wait(0.5)
    site.set_clocks(site.nodes, 40)
    site.set_stamps(40 * is_suspend)
    site.wait(0.3)
    assert all(status.may_be_behind for status in site.statuses())
    site.wait(2)
    assert [status.may_be_behind for status in site.statuses()] == [is_suspend] * 3
    site.wait(4)
    for status in site.statuses():
        assert not status.may_be_behind
        assert status.cluster_time_s == pytest.approx(site.network.now_s + 40 * is_suspend, abs=1)


def test_frames_that_waited_in_a_socket_do_not_rule_a_suspend_out():
    site = Site(ONE_SERVER)
    site.wait(1.5)
    site.set_clocks(site.nodes, 40)
    site.set_stamps(3)
    for _ in range(8):
        site.wait(0.25)
        assert all(status.may_be_behind for status in site.statuses())


@pytest.mark.parametrize(("late_s", "slow_s"), [(1.4, 2.6), (1.4, 1.5), (5, 8)])
def test_a_slow_clock_that_is_put_right_is_followed_though_the_streams_are_late(late_s, slow_s):
    site = Site(ONE_SERVER, -late_s, sample_wait_s=1.6)
    site.set_clocks(site.nodes, -slow_s)
    site.restart(site.nodes, 15)
    site.wait(10)
    site.set_clocks(site.nodes, 0)
    site.wait(10)
    assert site.is_sure_of(site.network.now_s)


def test_a_short_suspend_is_followed_though_the_streams_are_late():
    site = Site(ONE_SERVER, -5)
    site.set_clocks(site.nodes, 6)
    site.set_stamps(1)
    site.wait(10)
    assert site.is_sure_of(site.network.now_s + 6)


@pytest.mark.slow
@pytest.mark.parametrize("step_s", [5, 20, HOUR_S])
@pytest.mark.parametrize("early_s", [0.5, 1.5])
def test_samples_that_were_always_a_little_early_rule_a_suspend_out(early_s, step_s):
    site = Site(ONE_SERVER)
    site.set_clocks(site.nodes, -early_s)
    site.restart(site.nodes, 5)
    site.wait(10)
    site.set_clocks(site.nodes, step_s)
    site.wait(10)
    assert site.is_sure_of(site.network.now_s - early_s) and site.answers()


def test_no_estimate_is_recorded_from_reports_that_show_the_machine_was_paused():
    site = Site(ONE_SERVER)
    site.wait(1.5)
    site.set_stamps(40)
    for area in site.areas:  # it still has the samples from before the pause
        area.fit = lambda subject, *_, area=area: Fitted(
            site.cluster.respondent(site.areas.index(area), subject.end), WINDOW_S
        )
        area.complete_until = lambda *_: True
    records = site.records_of_the_next(6)
    assert len(records) == 3 and not any(record.modes for record in records)


def test_liars_cannot_confirm_a_wrong_clock_or_dispute_a_right_one():
    site = Site(ONE_SERVER)
    site.areas[0].stamps_error_s = HOUR_S
    assert site.answers() and site.says_that_the_samples_are_ahead_by(None)
    site.set_clocks(site.nodes, HOUR_S)
    assert all(site.answers() for _ in range(3))
    site.restart(site.nodes, 5)
    assert not site.records_of_the_next(30)


@pytest.mark.slow
def test_an_area_that_was_paused_knows_the_time_when_it_wakes():
    site = Site(SEVERAL)
    area = site.areas[3]
    faults.pause(site.cluster, area, 105)
    site.wait(105 + 6)
    time_s = area.machine.clock.now(area.steady_s, area.wall_s)
    assert time_s == pytest.approx(site.network.now_s, abs=0.5)


@pytest.mark.parametrize("phase_s", [0.1, 0.5, 0.9, 1.2, 1.55, 1.9])
def test_the_time_is_in_doubt_as_soon_as_a_paused_machine_has_new_samples(phase_s):
    site = Site(ONE_SERVER)
    site.wait(phase_s)
    site.set_stamps(40)
    site.wait(0.55)
    assert site.says_that_the_samples_are_ahead_by(40)


@pytest.mark.slow
@pytest.mark.parametrize(("dead", "early"), [(2, 0), (4, 0), (8, 0), (2, 2), (4, 3)])
def test_streams_that_died_in_a_pause_do_not_hide_it(dead, early):
    site = Site(ONE_SERVER)
    if early:  # more than f clocks have long been wrong
        for area in site.areas[-early:]:
            area.stamps_error_s = 20
        site.wait(20)
    site.wait(1.5)
    paused_at_s, network = site.network.now_s, site.network
    site.set_stamps(20)
    for number, area in enumerate(site.areas):  # each still has the samples from before the pause
        area.fit = lambda subject, *_, number=number: Fitted(
            site.cluster.respondent(number, subject.end), WINDOW_S
        )
        if number < dead:
            area.newest_s = lambda: paused_at_s if network.now_s < paused_at_s + RUNNING_S else None
        else:
            area.complete_until = lambda *_: True
    assert not any(record.modes for record in site.records_of_the_next(1.5))
    for _ in range(20):
        assert site.says_that_the_samples_are_ahead_by(20)
        assert not any(record.modes for record in site.records_of_the_next(0.5))


def test_beside_lasting_early_clocks_f_that_jump_to_and_fro_are_no_dispute():
    site = Site(ONE_SERVER)
    for area in site.areas[3:]:
        area.stamps_error_s = 40
    site.wait(10)
    for turn in range(80):
        site.areas[0].stamps_error_s = 40 * (turn // 12 % 2)
        site.wait(0.25)
        assert site.is_sure_of(site.network.now_s)


@pytest.mark.parametrize("wrong", [1, 2, 4])
def test_a_jump_of_some_areas_stamps_is_no_dispute(wrong):
    site = Site(ONE_SERVER)
    for area in site.areas[:wrong]:
        area.stamps_error_s = 40
    for _ in range(40):
        site.wait(0.25)
        assert site.is_sure_of(site.network.now_s)


def test_streams_that_run_on_outvote_any_number_that_jumped():
    site = Site(ONE_SERVER)
    for area in site.areas[2:]:
        area.stamps_error_s = 40
    site.wait(10)
    assert site.is_sure_of(site.network.now_s)


@pytest.mark.parametrize("step_s", [20, HOUR_S])
def test_samples_that_return_with_their_usual_lead_rule_a_suspend_out(step_s):
    site = Site(ONE_SERVER, 0.5)
    site.wait(4)
    site.set_stamps(None)
    site.wait(8)
    site.set_clocks(site.nodes, step_s)
    site.wait(2)
    site.set_stamps(0.5)
    site.wait(3)
    assert site.is_sure_of(site.network.now_s)


def test_early_samples_rule_a_long_suspend_out_though_their_lead_was_never_seen():
    site = Site(ONE_SERVER)
    site.set_stamps(None)
    site.wait(10)
    site.set_clocks(site.nodes, HOUR_S)
    site.wait(2)
    site.set_stamps(0.5)
    site.wait(8)
    assert site.is_sure_of(site.network.now_s)


def test_a_coordinator_with_no_confirmed_time_passes_warnings_on():
    site, swinging = Site(ONE_SERVER), Participant(fit_of([(0.7, 200, GROWING)]))
    site.set_stamps(None)
    site.areas[4].stamps_error_s = 0
    site.cluster.respondent = lambda area, end: swinging
    site.restart(site.nodes, 60)
    assert not site.records_of_the_next(21.2)
    for status in site.statuses():
        notices = status.unrecorded_window.notices
        assert [(each.kind, each.areas) for each in notices] == [("growing", [4])]
    site.set_stamps(0)
    assert any(record.notices for record in site.records_of_the_next(8))
    assert not any(status.unrecorded_window for status in site.statuses())


@pytest.mark.slow
@pytest.mark.parametrize("restarts", [False, True])
def test_js5_warnings_are_passed_on_while_the_ledger_has_run_ahead(restarts):
    site, swinging = Site(ONE_SERVER), Participant(fit_of([(0.7, 200, GROWING)]))
    for error_s in DAY_S, 0:
        site.set_clocks(site.nodes, error_s)
        site.set_stamps(error_s)
        site.wait(30)
    if restarts:
        site.restart(site.nodes, 4)
    site.cluster.respondent = lambda area, end: swinging
    site.wait(21.2)
    for status in site.statuses():
        assert 0 < site.network.now_s - status.unrecorded_window.window.end < 4
        assert [each.kind for each in status.unrecorded_window.notices] == ["growing"]


@pytest.mark.parametrize("pause_s", [60, 300])
def test_pc35_times_that_waited_through_a_pause_leave_an_areas_clock_right(pause_s):
    clock, woke_s = AreaClock(), pause_s + 29
    for told_s in [-30, 0] * 3:
        clock.told("a", Bounds(1000, 1000), told_s, 1000 + told_s)
    for told_s in [*range(30, woke_s, 30)] * 3:
        clock.told("a", Bounds(1000 + told_s - woke_s, 1000), woke_s, 1000 + woke_s)
    assert clock.now(woke_s, 1000 + woke_s) == 1000 + woke_s


def lag(site, area, inward_s, outward_s=0.0):
    for coordinator in site.coordinators:
        site.network.lags_s[coordinator.name, area.name] = inward_s
        site.network.lags_s[area.name, coordinator.name] = outward_s


def errors_s(site, area, seconds):
    for _ in range(seconds):
        site.wait(1)
        yield area.machine.clock.now(area.steady_s, area.wall_s) - site.network.now_s


@pytest.mark.slow
@pytest.mark.parametrize("error_s", [0, -1.5, 40, -HOUR_S])
@pytest.mark.parametrize("lags_s", [(2.5, 0), (8, 0), (0, 3), (3, 3)])
def test_pc37_links_that_begin_to_lag_leave_an_areas_clock_right(lags_s, error_s):
    site = Site(SEVERAL)
    area = site.areas[3]
    site.set_clocks([area], error_s)
    site.wait(4)
    lag(site, area, *lags_s)
    assert max(map(abs, errors_s(site, area, 70))) < 0.1


@pytest.mark.slow
@pytest.mark.parametrize("error_s", [0, -2, 1, 40, -60])
@pytest.mark.parametrize("lags_s", [(3, 0), (0, 1.6), (0, 3), (1, 1)])
def test_pc37_pc52_an_area_that_starts_behind_lagging_links_soon_has_the_time(lags_s, error_s):
    site = Site(SEVERAL)
    area = site.areas[3]
    site.set_clocks([area], error_s)
    lag(site, area, *lags_s)
    site.restart([area], 1)
    site.wait(9)
    assert max(map(abs, errors_s(site, area, 40))) < 0.1
    problems = site.cluster.leader().machine._roster.linked[3].health.problems
    assert f"its time is in doubt by {sum(lags_s):.1f} s, as its links lag" in problems


@pytest.mark.parametrize("stamps_error_s", [None, -20, 20])
def test_an_areas_stamps_never_take_its_time_beyond_what_it_was_told(stamps_error_s):
    site = Site(SEVERAL)
    area = site.areas[3]
    area.stamps_error_s = stamps_error_s
    lag(site, area, 1, 1)
    site.restart([area], 1)
    site.wait(9)
    assert max(map(abs, errors_s(site, area, 10))) < 1.1


def test_pc37_the_swing_of_an_area_whose_inward_links_lag_is_recorded():
    site, swinging = Site(SEVERAL), Participant(fit_of([(0.7, 200, GROWING)]))
    lag(site, site.areas[3], 3)
    site.wait(70)
    usual = site.cluster.respondent
    site.cluster.respondent = lambda area, end: swinging if area == 3 else usual(area, end)
    records = site.records_of_the_next(8)
    assert any(notice.areas == [3] for record in records for notice in record.notices)


@pytest.mark.parametrize("links", [1, 3])
def test_pc51_a_lag_lets_no_fast_machine_change_an_areas_known_time(links):
    site = Site(SEVERAL)
    area = site.areas[3]
    site.set_clocks([area], 5)
    site.wait(4)
    for coordinator in site.coordinators[:links]:
        site.network.lags_s[area.name, coordinator.name] = 6
    assert max(map(abs, errors_s(site, area, 70))) < 0.1


def test_an_area_that_was_suspended_behind_lagging_links_finds_the_time_again():
    clock = AreaClock()
    clock.told("a", Bounds(997, 1000), 0, 1000)
    clock.told("a", Bounds(1037, 1000), 2, 1042)  # by a report from before its 40 s of sleep
    clock.told("a", Bounds(1037, 1040), 4, 1044)
    clock.stamps.add(1040)
    assert clock.now(4, 1044) == 1044


def slow_every_link(site, by_s=1.4):
    for one, other in permutations(site.nodes, 2):
        site.network.lags_s[one.name, other.name] = by_s


def test_links_that_all_slow_down_do_not_set_the_time_back():
    site = Site(SEVERAL)
    slow_every_link(site)
    site.wait(30)
    assert all(abs(each.cluster_time_s - site.network.now_s) < 0.1 for each in site.statuses())


def test_coordinators_that_start_behind_slow_links_have_the_right_time():
    site = Site(SEVERAL)
    slow_every_link(site)
    site.restart(site.nodes, 5)
    site.wait(30)
    assert all(abs(each.cluster_time_s - site.network.now_s) < 0.7 for each in site.statuses())


def test_a_coordinator_that_restarts_behind_slow_links_has_its_peers_time():
    site = Site(SEVERAL)
    slow_every_link(site)
    site.restart(site.coordinators[1:2], 5)
    site.wait(30)
    assert all(abs(each.cluster_time_s - site.network.now_s) < 0.1 for each in site.statuses())


@pytest.mark.parametrize("by_s", [0.9, 1.4])  # a drift, and a step
def test_slow_links_to_the_areas_do_not_set_a_lone_coordinators_time_back(by_s):
    site = Site(SEVERAL)
    for node in site.coordinators[1:]:
        faults.crash(site.cluster, node, DAY_S)
    slow_every_link(site, by_s)
    site.wait(30)
    alone = site.coordinators[0]
    assert abs(alone.machine.status(alone.steady_s).cluster_time_s - site.network.now_s) < 0.1


def test_js7_a_correction_that_cannot_be_followed_is_reported_and_a_restart_follows_it():
    site = Site(ONE_SERVER, stamps_error_s=-3)
    site.set_clocks(site.nodes, -3)
    site.restart(site.nodes, 15)
    site.wait(10)
    assert clocks_problem(site.statuses()) is None
    site.set_clocks(site.nodes, 0)
    site.wait(10)
    assert "3.0 s ahead" in clocks_problem(site.statuses())
    site.restart(site.coordinators, 5)
    site.wait(20)
    assert all(abs(each.cluster_time_s - site.network.now_s) < 0.1 for each in site.statuses())


def lone_coordinator(areas, error_s=0.0, stamps_error_s=0.0):
    """It restarts with so many areas, while all other nodes stay down."""
    site = Site(SEVERAL, sample_wait_s=1.5)
    left = [site.coordinators[0], *site.areas[:areas]]
    site.set_clocks(left, error_s)
    site.set_stamps(stamps_error_s)
    for node in site.nodes:
        faults.crash(site.cluster, node, 1 if node in left else DAY_S)
    site.wait(8)
    return site


@pytest.mark.parametrize("late_s", [0, 1.2])
def test_zt3_a_coordinator_that_restarts_with_half_of_the_areas_passes_warnings_on(late_s):
    site = lone_coordinator(AREAS // 2, stamps_error_s=-late_s)
    swinging = Participant(fit_of([(0.7, 200, GROWING)]))
    site.cluster.respondent = lambda area, end: swinging
    site.wait(21.2)
    alone = site.coordinators[0]
    status = alone.machine.status(alone.steady_s)
    assert [each.kind for each in status.unrecorded_window.notices] == ["growing"]


@xfail_always(reason="ZT3: half of the areas and one coordinator cannot confirm a time")
def test_zt3_a_lone_coordinator_with_half_of_the_areas_records():
    assert lone_coordinator(AREAS // 2).records_of_the_next(30)


@pytest.mark.parametrize(("error_s", "stamps_error_s"), [(25, 0), (HOUR_S, HOUR_S)])
def test_zv1_one_machine_that_starts_first_confirms_no_wrong_time(error_s, stamps_error_s):
    assert lone_coordinator(3, error_s, stamps_error_s).records_of_the_next(30) == []
