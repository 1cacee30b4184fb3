"""Records go on in a new or recovered ledger, after a long stop, and with late streams."""

import copy
from functools import partial
from itertools import pairwise, product
from random import Random

import pytest
from support.known import xfail_always

from bench.notices.cluster import QUIET, fit_of
from bench.protocol import faults
from bench.protocol.cluster import Cluster
from bench.protocol.ledger import MemoryLedger
from bench.protocol.network import Network
from bench.protocol.trial import CONFIG, START_S, warmed_up
from swingwatch.cluster.local import lay_out
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.model import GROWING
from swingwatch.protocol.messages import Health

DAY_S = 86400
SWINGING = Participant(fit_of([(1.13, 200, GROWING)]))


def test_a_new_ledger_records_a_swing_while_half_the_areas_have_not_started():
    network = Network(Random(1), START_S)
    cluster = Cluster(CONFIG, [{}], network, MemoryLedger(network, fencing=True))
    cluster.respondent = lambda area, end: SWINGING if area < 3 else QUIET
    for process in (*cluster.coordinators.values(), *list(cluster.areas.values())[:5]):
        cluster.start(process)
    network.run_until(START_S + 120)
    assert any(entry.record().notices for _, entry in cluster.ledger.written), "no record in 120 s"


def test_an_area_closes_its_windows_whatever_the_wait_for_samples():
    cluster = warmed_up(seed=1)
    network, area = cluster.network, cluster.areas[3]
    cluster.config = copy.deepcopy(CONFIG)
    cluster.config.estimator.sample_wait_s = 2.5
    area.complete_until = lambda end, now_s: network.now_s >= end + 2.1  # a slow stream
    closed = []
    area.take_late_reports = lambda: closed.append(network.now_s) or []
    area.start()
    network.run_until(network.now_s + 60)
    assert len(closed) >= 29


@pytest.mark.slow
def test_areas_answer_the_coordinators_of_a_recovered_ledger():
    cluster = warmed_up(seed=1)
    network, ledger = cluster.network, cluster.ledger
    cluster.respondent = lambda area, end: QUIET
    network.run_until(network.now_s + 10)
    old_disk = ledger.head, copy.copy(ledger._slots), list(ledger.written)

    faults.crash(cluster, cluster.leader(), 2)  # two ordinary failovers that the old disk misses
    network.run_until(network.now_s + 10)
    faults.crash(cluster, cluster.leader(), 2)
    network.run_until(network.now_s + 20)
    assert ledger.head.last_ambient_end > network.now_s - 15

    for coordinator in cluster.coordinators.values():
        faults.crash(cluster, coordinator, 5)
    network.run_until(network.now_s + 2)
    ledger.head, ledger._slots, ledger.written = old_disk
    network.run_until(network.now_s + 300)

    assert ledger.head.last_window_end > network.now_s - 4
    age_s = network.now_s - ledger.head.last_ambient_end
    assert age_s < 15, f"the last ambient record is {age_s:.0f} s old"


@pytest.mark.parametrize("started", [0, 2, 5])
def test_a_new_ledger_with_few_areas_has_one_leader_and_misses_no_window(started):
    network = Network(Random(2), START_S)
    cluster = Cluster(CONFIG, [{}], network, MemoryLedger(network, fencing=True))
    for process in (*cluster.coordinators.values(), *list(cluster.areas.values())[:started]):
        cluster.start(process)
    network.run_until(START_S + 40)
    if not started:  # no samples have reached any window
        assert not cluster.ledger.written
        for process in list(cluster.areas.values())[:2]:
            cluster.start(process)
        network.run_until(START_S + 80)
    assert {entry.record().reason for _, entry in cluster.ledger.written} == {"too_few_areas"}
    assert cluster.ledger.head.epoch == 1


def after_a_stop(for_s, config=CONFIG):
    old = warmed_up(seed=1)
    network, ledger = old.network, old.ledger
    for node in (*old.coordinators.values(), *old.areas.values()):
        old.kill(node, noticed=True)
    network.run_until(network.now_s + for_s)
    ledger.slow_s = 0.1  # an append between sites
    cluster = Cluster(config, [{}], network, ledger)
    for node in (*cluster.coordinators.values(), *list(cluster.areas.values())[:10]):
        cluster.start(node)
    return cluster


@pytest.mark.parametrize("for_s", [3000, 4000, 14 * DAY_S])
def test_records_are_current_soon_after_any_stop_and_every_window_has_one(for_s):
    cluster = after_a_stop(for_s)
    network, written = cluster.network, cluster.ledger.written
    network.run_until(network.now_s + 12)
    assert network.now_s - cluster.ledger.head.last_window_end < 4
    firsts = [entry.record() for _, entry in written if entry.slot[::2] == ("window", 1)]
    for before, record in pairwise(firsts):
        assert (record.missed_from or record.window.end) == before.window.end + 2
    assert sum(record.missed_from is not None for record in firsts) == (for_s > 3600)


@pytest.mark.slow
def test_the_refusals_of_8000_areas_fit_in_their_appends():
    config = lay_out(8000, "127.0.0", 0)
    config.hostile_budget = 1  # so that the areas that run can confirm the time
    cluster = after_a_stop(530, config)
    cluster.network.run_until(cluster.network.now_s + 60)
    assert cluster.ledger.head.last_window_end > cluster.network.now_s - 4


@pytest.mark.slow
@pytest.mark.parametrize(
    ("late_s", "ledger_s"), [(0.9, 0), (1.3, 0), (1.85, 0), (1.85, 0.2), (0, 0.9), (0.4, 0.9)]
)
def test_the_ambient_series_goes_on_while_every_window_is_recorded_late(late_s, ledger_s):
    cluster = warmed_up(seed=1)
    network, ledger = cluster.network, cluster.ledger
    cluster.respondent = lambda area, end: QUIET
    cluster.config = copy.deepcopy(CONFIG)
    cluster.config.estimator.sample_wait_s, ledger.slow_s = 1.9, ledger_s
    for area in cluster.areas.values():
        area.complete_until = lambda end, now_s: network.now_s >= end + late_s
        area.start()
    network.run_until(network.now_s + 20)
    before = len(ledger.written)
    network.run_until(network.now_s + 48)
    records = [entry.record() for _, entry in ledger.written[before:]]
    assert sum(record.series == "ambient" for record in records) >= 5
    assert {record.reason for record in records if record.series == "window"} == {"quiet"}


@pytest.mark.parametrize("seed", range(4))
def test_ck9_a_leader_that_restarts_between_two_windows_waits_for_every_area(seed):
    cluster = warmed_up(seed=seed)
    network, end = cluster.network, int(cluster.network.now_s) // 2 * 2 + 10
    cluster.respondent = lambda area, end: QUIET
    network.run_until(end - 1.5)
    cluster.kill(leader := cluster.leader(), noticed=True)
    cluster.start(leader)
    cluster.relink()  # before a peer has told it the time
    network.lags_s[cluster.areas[3].name, leader.name] = 0.05
    for other in (each for each in cluster.coordinators.values() if each is not leader):
        network.run_until(network.now_s + 0.5)
        cluster.kill(other, noticed=True)  # so that the restarted one leads
    network.run_until(end + 4)
    records = (entry.record() for _, entry in cluster.ledger.written)
    assert next(r for r in records if (r.series, r.window.end) == ("window", end)).silent == []


def with_slow_areas(lags_s, sensors):
    """The records of a quiet grid, once the leader knows the areas, and their delays."""
    cluster = warmed_up(seed=1)
    cluster.respondent, network = lambda *_: QUIET, cluster.network
    for number, area in cluster.areas.items():
        lag_s = lags_s.get(number, 0)
        area.health = partial(Health, sensors.get(number, 10))
        area._send = lambda *what, send=area._send, lag_s=lag_s: network.after(
            lag_s, partial(send, *what)
        )
    network.run_until(network.now_s + 14)
    written = [(at_s, entry.record()) for at_s, entry in cluster.ledger.written]
    firsts = [(at_s, r) for at_s, r in written if (r.series, r.version) == ("window", 1)][-4:]
    return [r for _, r in firsts], [at_s - r.window.end for at_s, r in firsts]


def test_sc3_a_large_area_is_waited_for():
    records, _ = with_slow_areas({0: 0.25}, {0: 1000, 1: 300})
    assert not any(record.silent for record in records)


def test_a_liar_delays_nothing_by_claiming_to_be_large():
    assert max(with_slow_areas({0: 1.5}, {0: 10**6})[1]) < 0.15


def test_more_than_f_areas_that_always_come_late_are_waited_for():
    records, _ = with_slow_areas({0: 1.2, 1: 1.2}, {})
    assert not any(record.silent for record in records)


def with_a_sudden_lag(lag_s, all_before_s=0):
    """The first versions of a ringdown from when area 3 becomes slower, and their delays."""
    cluster = warmed_up(seed=1)
    network, end = cluster.network, int(cluster.network.now_s) // 2 * 2 + 10
    for at_s, own_s, others_s in ((end - 2.5, all_before_s, all_before_s), (end - 0.5, lag_s, 0)):
        network.run_until(at_s)
        for (number, area), name in product(cluster.areas.items(), cluster.coordinators):
            network.lags_s[area.name, name] = own_s if number == 3 else others_s
    network.run_until(end + 7)
    written = (entry.record() for _, entry in cluster.ledger.written)
    firsts = [r for r in written if (r.series, r.version) == ("window", 1) and r.window.end >= end]
    assert len(firsts) == 4 and all(record.modes for record in firsts)
    return firsts, [record.decided_at - record.window.end for record in firsts]


@pytest.mark.parametrize("lag_s", [0.01, 0.02, 0.03, 0.05, 0.07])
def test_ck20_quick_rounds_do_not_leave_out_an_area_that_is_a_little_slower(lag_s):
    assert not any(record.silent for record in with_a_sudden_lag(lag_s)[0])


def test_ck20_an_area_may_be_as_slow_as_many_have_lately_been():
    assert not any(record.silent for record in with_a_sudden_lag(0.15, all_before_s=0.2)[0])


@xfail_always(reason="CK20: an area that is suddenly much slower is left out")
def test_ck20_an_area_that_is_suddenly_much_slower_is_not_silent():
    assert not any(record.silent for record in with_a_sudden_lag(0.25)[0])


def test_an_area_that_stays_slow_delays_one_estimate_and_only_briefly():
    usual_s, (first_s, *later_s) = max(with_a_sudden_lag(0)[1]), with_a_sudden_lag(0.3)[1]
    assert first_s < usual_s + 0.12
    assert max(later_s) < usual_s + 0.02
