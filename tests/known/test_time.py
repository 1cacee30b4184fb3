"""Open bugs of cluster time, in simulated time."""

from support.known import xfail_always

from bench.notices.cluster import fit_of
from bench.protocol.trial import warmed_up
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.model import GROWING
from tests.gateway.test_wrong_clocks import errors_behind_a_lag_s
from tests.protocol.test_clocks import SEVERAL, Site, errors_s, lag


@xfail_always(reason="PC36: a slow machine and an inward lag look like an outward lag")
def test_pc36_a_gateway_that_starts_on_a_machine_as_slow_as_its_lag(monkeypatch, tmp_path):
    assert min(errors_behind_a_lag_s(monkeypatch, tmp_path, (3, 0), 0, -3)) > -0.3


@xfail_always(reason="PC50: a gateway that starts during a lag takes the latest time")
def test_pc50_a_gateway_that_starts_while_its_links_lag_both_ways(monkeypatch, tmp_path):
    assert max(errors_behind_a_lag_s(monkeypatch, tmp_path, (1, 1), 0, 0)) < 0.3


@xfail_always(reason="PC52: an area on a wrong machine that starts during a lag runs ahead")
def test_pc52_an_area_that_starts_on_a_slow_machine_while_its_outward_links_lag():
    site = Site(SEVERAL)
    area = site.areas[3]
    site.set_clocks([area], -60)
    lag(site, area, 0, 1.6)
    site.restart([area], 1)
    site.wait(9)
    assert max(errors_s(site, area, 10)) < 0.3


@xfail_always(reason="TM3: a pause shows only once the areas have looked at new frames")
def test_tm3_the_time_is_in_doubt_the_moment_that_a_paused_machine_resumes():
    cluster = warmed_up(seed=1)
    network = cluster.network
    for area in cluster.areas.values():
        area.stamps_error_s = 40
    network.run_until(network.now_s + 0.05)
    assert all(each.machine.doubts_its_time for each in cluster.coordinators.values())


@xfail_always(reason="TM4: after a power cut, f areas cannot confirm the time")
def test_tm4_the_swing_of_the_only_area_with_samples_is_recorded_after_a_power_cut():
    cluster = warmed_up(seed=1)
    network, nodes = cluster.network, [*cluster.coordinators.values(), *cluster.areas.values()]
    for node in nodes:
        cluster.kill(node, noticed=True)
    for area in list(cluster.areas.values())[1:]:
        area.stamps_error_s = None
    swinging = Participant(fit_of([(0.7, 200, GROWING)]))
    cluster.respondent = lambda area, end: swinging
    network.run_until(network.now_s + 60)
    already = len(cluster.ledger.written)
    for node in nodes:
        cluster.start(node)
    network.run_until(network.now_s + 60)
    assert any(entry.record().notices for _, entry in cluster.ledger.written[already:])
