"""One liar should not be able to depose a healthy leader."""

from support.known import xfail_always

from bench.notices.cluster import QUIET
from swingwatch.protocol.messages import Health, WindowClosed
from swingwatch.protocol.timing import latest_end
from tests.protocol.test_liars_and_leaders import Site


@xfail_always(reason="LY8: the leader waits longer for a large area than a follower waits for it")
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
