"""Areas with standbys, on the simulated network."""

from collections import Counter

import numpy as np
import pytest

from bench.protocol.trial import AREAS, warmed_up
from swingwatch.cluster.local import lay_out
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.model import SWING, SWING_KINDS, LocalFit
from swingwatch.protocol.messages import Reply, Subject, Target
from swingwatch.protocol.pairs import WHOLE_S
from swingwatch.protocol.timing import latest_end

CONFIG = lay_out(AREAS, "127.0.0", 0, standbys=True)


def settled(seed=1):
    cluster = warmed_up(seed, config=CONFIG)
    wait(cluster, WHOLE_S + 2)
    return cluster


def wait(cluster, seconds):
    cluster.network.run_until(cluster.network.now_s + seconds)


def records(cluster, since_s):
    written = ((at_s, entry.record()) for at_s, entry in cluster.ledger.written)
    return [(at_s, r) for at_s, r in written if r.series == "window" and r.window.end > since_s]


def resting(cluster):
    return {~half for half, area in cluster.areas.items() if area.machine.is_resting}


def statuses(cluster):
    cluster.network.run_until(latest_end(cluster.network.now_s) + 3.2)
    return cluster.leader().machine.status(cluster.leader().steady_s).areas


def swinging():
    swings = np.zeros(1, SWING)
    swings["hz"], swings["width_hz"], swings["mhz"], swings["over_ambient"] = 1.9, 0.02, 40, 50
    swings["kind"], swings["growth_per_s"] = SWING_KINDS.index("growing"), 0.1
    swings["damping_pct"], swings["image_hz"] = -0.8, np.nan
    return Participant(LocalFit("quiet", swings=swings))


def report_a_swing(cluster, halves):
    usual, swing = cluster.respondent, swinging()
    cluster.respondent = lambda half, end: swing if half in halves else usual(half, end)


def notices(cluster, since_s):
    standing = {r.window.end: r for _, r in records(cluster, since_s)}
    return {end: [n for n in r.notices if n.frequency_hz > 1.8] for end, r in standing.items()}


def test_standbys_rest_while_all_is_well():
    cluster = settled()
    assert not any(each.absent_half or each.is_starting for each in statuses(cluster))
    assert resting(cluster) == set(range(AREAS))


@pytest.mark.parametrize("noticed", [True, False])
@pytest.mark.parametrize("count", [1, 3, 5, AREAS])
@pytest.mark.parametrize("before_s", [0.04, 0.9, 1.7])
def test_a_standby_votes_in_the_very_window_that_its_area_misses(before_s, count, noticed):
    cluster = settled()
    end = latest_end(cluster.network.now_s) + 4
    cluster.network.run_until(end - before_s)
    for area in range(count):
        cluster.kill(cluster.areas[area], noticed)
    wait(cluster, 9)
    since = records(cluster, end - 1)
    assert len(since) >= 4
    for at_s, record in since:
        assert (record.version, record.status, record.silent) == (1, "estimate", [])
        assert set(range(count)) <= set(record.solver.standbys)
        assert at_s - record.window.end < (1 if record.window.end == end and not noticed else 0.3)
    assert statuses(cluster)[0].absent_half == "area-0"


@pytest.mark.parametrize("noticed", [True, False])
def test_the_solve_waits_for_a_standby_that_is_slower_than_all_the_areas(noticed):
    cluster = settled()
    standby, send = cluster.areas[~4], cluster.areas[~4]._send
    standby._send = lambda *what: cluster.network.after(0.06, lambda: send(*what))
    cluster.kill(cluster.areas[4], noticed)
    since_s = cluster.network.now_s
    wait(cluster, 6)
    assert [(r.version, r.silent) for _, r in records(cluster, since_s)] == [(1, [])] * 3


def test_the_standby_of_an_area_that_is_always_slow_rests_until_that_fails():
    cluster = settled()
    area, send, fit, fitted = cluster.areas[4], cluster.areas[4]._send, cluster.areas[~4].fit, []
    area._send = lambda *what: cluster.network.after(0.4, lambda: send(*what))
    cluster.areas[~4].fit = lambda subject, *rest: fitted.append(subject) or fit(subject, *rest)
    wait(cluster, 4)
    fitted.clear()
    wait(cluster, 10)
    assert not [subject for subject in fitted if subject.attempt is None]
    cluster.kill(area, noticed=False)
    end = latest_end(cluster.network.now_s) + 2
    wait(cluster, 2.5)
    assert Subject("window", end) in fitted


def test_an_area_that_returns_takes_over_only_once_its_window_is_whole():
    cluster = settled()
    cluster.kill(cluster.areas[4], noticed=True)
    wait(cluster, 6)
    cluster.start(cluster.areas[4])
    since_s = cluster.network.now_s
    wait(cluster, WHOLE_S - 6)
    assert all(4 in record.solver.standbys for _, record in records(cluster, since_s))
    assert statuses(cluster)[4].is_starting
    wait(cluster, 8)
    assert not statuses(cluster)[4].is_starting and 4 in resting(cluster)


@pytest.mark.parametrize("seed", range(4))
def test_halves_that_flap_cost_no_vote(seed):
    cluster = settled(seed)
    chance, since_s = cluster.network.chance, cluster.network.now_s
    for _ in range(6):
        victims = [cluster.areas[chance.choice([a, ~a])] for a in chance.sample(range(AREAS), 4)]
        for _ in range(3):
            cluster.network.run_until(latest_end(cluster.network.now_s) + chance.uniform(2.8, 3.9))
            for victim in victims:
                cluster.kill(victim, noticed=True)
            wait(cluster, chance.uniform(0.1, 4))
            for victim in victims:
                cluster.start(victim)
        wait(cluster, 6)
    seen = Counter((r.version, r.status, len(r.silent)) for _, r in records(cluster, since_s))
    assert list(seen) == [(1, "estimate", 0)]


def test_a_standby_watches_by_itself_while_it_hears_no_coordinator():
    cluster = settled()
    cluster.kill(cluster.areas[4], noticed=True)
    for coordinator in cluster.coordinators.values():
        cluster.kill(coordinator, noticed=True)
    report_a_swing(cluster, swinging_halves := {~4})
    since_s = cluster.network.now_s
    wait(cluster, 10)
    assert not resting(cluster)
    swinging_halves.clear()
    for coordinator in cluster.coordinators.values():
        cluster.start(coordinator)
    wait(cluster, 20)
    assert [len(each) for each in notices(cluster, since_s).values()][:6] == [1] * 5 + [0]


def test_two_active_halves_that_agree_confirm_nothing_but_two_areas_do():
    cluster = settled()
    cluster.areas[~4].machine._may_rest["a coordinator that hangs"] = False
    report_a_swing(cluster, halves := {4, ~4})
    since_s = cluster.network.now_s
    wait(cluster, 20)
    said = [(n.areas, n.confirmed) for own in notices(cluster, since_s).values() for n in own]
    assert said == [([4], False)] * 10
    halves.add(5)
    halves.add(~5)
    wait(cluster, 4)
    assert list(notices(cluster, since_s).values())[-1][0].confirmed


def test_a_pair_is_one_witness_of_the_time():
    cluster = settled()
    clocks = cluster.leader().machine._roster.clocks()
    assert len(clocks.kept_s) == AREAS


def test_the_half_whose_report_did_not_stand_has_no_say_in_the_rounds():
    cluster, to_area = settled(), {}
    for name, coordinator in cluster.coordinators.items():
        to_area[name] = coordinator._to_area

        def forestall(half, message, own=coordinator):
            if half == 4 and isinstance(message, Target):
                reply = Reply(message.epoch, message.subject, message.round, b"nonsense")
                own.machine.from_area(~4, reply, own.steady_s)
                forestalled.append(reply)
            to_area[own.name](half, message)

        coordinator._to_area = forestall
    since_s, forestalled = cluster.network.now_s, []
    wait(cluster, 10)
    assert forestalled and all(4 in record.contributing for _, record in records(cluster, since_s))
