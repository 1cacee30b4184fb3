"""Open bugs of cluster time, in simulated time."""

from support.known import xfail_always

from bench.notices.cluster import fit_of
from bench.protocol.trial import warmed_up
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.model import GROWING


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
