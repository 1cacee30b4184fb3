"""A coordinator that has just been cut off is the worst placed to lead, for some seconds."""

from support.known import xfail_always

from bench.protocol import faults
from bench.protocol.trial import warmed_up
from swingwatch.protocol.timing import latest_end


@xfail_always(reason="FL2: one lost heartbeat lets it take the lead from a sound leader")
def test_a_coordinator_that_is_just_back_leaves_the_lead_to_one_that_works():
    cluster = warmed_up(seed=1)
    network, leader, epoch = cluster.network, cluster.leader().name, cluster.ledger.head.epoch
    back = [name for name in cluster.coordinators if name != leader]
    others = [leader, "ledger", *(area.name for area in cluster.areas.values())]
    for name in back:
        faults._cut(cluster, name, others, 60, (1, -1))
    network.run_until(latest_end(network.now_s + 66) - 0.5)
    if cluster.ledger.head.epoch != epoch:
        raise RuntimeError("the lead has changed before the heartbeat was lost")
    network.cuts.update(pairs := [(leader, name) for name in back])
    network.after(0.6, lambda: network.cuts.subtract(pairs))  # when TCP has sent it again
    network.run_until(network.now_s + 10)
    assert cluster.ledger.head.epoch == epoch
