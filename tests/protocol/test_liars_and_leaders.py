"""Liars can neither choose the leader, nor set how much work it has."""

from itertools import count
from random import Random

import pytest

from bench.notices.cluster import QUIET, fit_of
from bench.protocol import faults
from bench.protocol.cluster import Cluster
from bench.protocol.ledger import MemoryLedger
from bench.protocol.network import Network
from swingwatch.cluster.local import lay_out
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.model import GROWING
from swingwatch.protocol import heard
from swingwatch.protocol.coordinator import Coordinator
from swingwatch.protocol.messages import HandedOver, Health, WindowClosed
from swingwatch.protocol.timing import latest_end

START = 1_800_000_000
SWING = Participant(fit_of([(0.7, 80, GROWING)]))


class Site:
    """The first f areas send only what the test tells them to. The others are quiet and prompt."""

    def __init__(self, areas=40):
        self.network, config = Network(Random(1), float(START)), lay_out(areas, "127.0.0", 0)
        self.ledger = MemoryLedger(self.network, fencing=True)
        self.fits = dict.fromkeys(range(areas), QUIET)
        self.cluster = Cluster(config, [self.fits], self.network, self.ledger)
        self.liars, self.names = range(config.hostile_budget), list(self.cluster.coordinators)
        honest = [area for number, area in self.cluster.areas.items() if number not in self.liars]
        for process in (*self.cluster.coordinators.values(), *honest):
            self.cluster.start(process)
        self.wait(5)

    def wait(self, seconds):
        self.network.run_until(self.network.now_s + seconds)

    def every(self, period_s, first_s, action):
        def again():
            action()
            self.network.after(period_s, again)

        self.network.after(START + first_s - self.network.now_s, again)

    def send(self, area, names, message):
        for name in names:
            self.cluster.areas[area]._send(name, message)

    def greet(self, names):
        now_s = self.network.now_s
        for liar in self.liars:
            self.send(
                liar, names, WindowClosed(latest_end(now_s), b"", now_s, now_s, None, Health())
            )

    def records(self):
        return [each.record() for _, each in self.ledger.written if each.slot.series == "window"]

    def standing(self):
        return {record.window.end: record for record in self.records()}


@pytest.mark.parametrize(("cut_off", "are_lying"), [(2, False), (4, True)])
def test_a_swing_that_only_the_standbys_hear_is_in_every_window(cut_off, are_lying):
    site = Site()
    leader = site.ledger.head.leader
    site.every(2, 6, lambda: site.greet([leader] if are_lying else site.names))
    for area in range(10, 10 + cut_off):
        site.network.cuts.update([(leader, f"area-{area}"), (f"area-{area}", leader)])
        site.fits[area] = SWING
    site.wait(30)
    assert site.ledger.head.leader == leader
    standing = site.standing()
    for end in range(START + 6, START + 34, 2):
        assert max((notice.witnesses for notice in standing[end].notices), default=0) == cut_off


def test_liars_that_talk_to_one_standby_at_a_time_cause_no_failover():
    site, turns = Site(), count()
    epoch = site.ledger.head.epoch
    site.every(4, 7.5, lambda: site.greet([site.names[next(turns) % 3]]))
    site.wait(40)
    assert site.ledger.head.epoch == epoch


def test_liars_that_keep_only_the_leader_waiting_cause_no_failover():
    site = Site()
    epoch = site.ledger.head.epoch

    def lie():
        leader = site.ledger.head.leader
        site.greet([name for name in site.names if name != leader])
        site.network.after(1.5, lambda: site.greet([leader]))

    site.every(2, 6.001, lie)
    site.every(2, 5.8, lambda: faults.pause(site.cluster, site.cluster.areas[20], 0.75))
    site.wait(30)
    assert site.ledger.head.epoch == epoch


@pytest.mark.slow
def test_failovers_renew_no_turn_and_leave_the_last_for_an_honest_swing():
    site, sizes = Site(areas=100), count(1)
    end = START + 6

    def lie():
        is_first, liar = divmod((size := next(sizes)) % 20, 10)
        report = Participant(fit_of([(2.0, size, GROWING)])).report
        site.send(liar, site.names, HandedOver([(end, bool(is_first), report)]))

    site.every(2.5, 7, lie)
    site.every(4, 9, lambda: faults.crash(site.cluster, site.cluster.leader(), 1))
    site.network.run_until(end + 54)
    site.send(20, site.names, HandedOver([(end, False, SWING.report)]))
    site.wait(8)
    record = site.standing()[end]
    assert site.ledger.head.epoch > 10 and record.version <= 7
    assert any(notice.areas == [20] for notice in record.notices)


def decoys(liar):
    swings = [(0.1 + 0.06 * (4 * liar + n), 10 + n, GROWING - n % 3) for n in range(4)]
    return Participant(fit_of(swings))


@pytest.fixture
def listed(monkeypatch):
    """For each step of a coordinator that listed any, each window's number of notices."""
    steps, beside, poll = [[]], heard.notices_beside, Coordinator.poll

    def counted(record, *reports):
        added = beside(record, *reports)
        steps[-1].append(len(record.notices) + len(added))
        return added

    def stepped(*arguments):
        steps.extend([[]] if steps[-1] else [])
        return poll(*arguments)

    monkeypatch.setattr(heard, "notices_beside", counted)
    monkeypatch.setattr(Coordinator, "poll", stepped)
    return steps


def lying_site():
    site = Site(areas=150)
    for liar in site.liars:
        site.fits[liar] = decoys(liar)
        site.cluster.start(site.cluster.areas[liar])
    return site


@pytest.mark.slow
@pytest.mark.parametrize("new_leader", [False, True])
def test_no_step_after_an_outage_lists_more_than_its_share_of_notices(listed, new_leader):
    site = lying_site()
    faults.lose_quorum(site.cluster, None, 40)
    site.wait(39.5)
    if new_leader:
        faults.crash(site.cluster, site.cluster.leader(), 20)
    site.wait(6)
    assert max(max(step, default=0) for step in listed) >= 30
    assert max(sum(step[:-1]) for step in listed) < 100
    assert site.standing()[latest_end(site.network.now_s - 1)].reason != "missed_deadline"
    gap = [each for each in site.records() if (each.reason, each.version) == ("missed_deadline", 1)]
    assert len(gap) >= 17 and sum(bool(each.notices) for each in gap) <= 5, "no gap waits for them"
    assert all(site.standing()[each.window.end].notices for each in gap)


@pytest.mark.slow
def test_decoys_do_not_let_a_gap_outrun_the_revisions_that_were_owed_before_it():
    site = lying_site()
    site.wait(45)
    ends = range(START + 8, START + 50, 2)
    faults.lose_quorum(site.cluster, None, 70)
    site.wait(1)
    site.send(20, site.names, HandedOver([(end, False, SWING.report) for end in ends]))
    site.wait(75)
    standing = site.standing()
    assert all(any(20 in notice.areas for notice in standing[end].notices) for end in ends)


def test_ly8_a_liar_that_claims_to_be_large_and_is_prompt_to_one_follower_causes_no_failover():
    site = Site(areas=10)
    epoch = site.ledger.head.epoch
    for area in site.cluster.areas.values():
        area.health = lambda: Health(sensors=160)

    def lie():
        end = latest_end(now_s := site.network.now_s)
        closed = WindowClosed(end, QUIET.report, now_s, now_s, None, Health(sensors=10**6))
        others = list(site.names)
        site.send(0, [others.pop(end // 2 % 3)], closed)
        site.network.after(0.9, lambda: site.send(0, others, closed))

    site.every(2, 6.001, lie)
    site.wait(50)
    assert site.ledger.head.epoch == epoch
