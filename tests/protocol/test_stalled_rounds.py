"""A round that has lost most of its areas ends soon, with what the votes certify."""

import pytest

from bench.protocol.trial import AREAS, warmed_up
from swingwatch.cluster.local import lay_out
from swingwatch.protocol.pairs import WHOLE_S
from swingwatch.protocol.timing import latest_end


@pytest.mark.parametrize(
    ("every", "with_leader", "most_s", "takeovers"),
    [(2, False, 0.5, 0), (2, True, 0.9, 1), (1, False, 0.9, 1), (1, True, 0.9, 1)],
)
def test_sm4_a_centre_that_is_lost_after_its_reports_holds_no_window_up(
    every, with_leader, most_s, takeovers
):
    cluster = warmed_up(1, config=lay_out(AREAS, "127.0.0", 0, standbys=True))
    network = cluster.network
    end = latest_end(network.now_s + WHOLE_S) + 6
    network.run_until(end - 0.5)
    areas, epoch = [cluster.areas[n] for n in range(0, AREAS, every)], cluster.ledger.head.epoch
    lost = areas + [cluster.leader()] * with_leader

    def lose_the_centre(*_):
        for process in lost:
            cluster.kill(process, noticed=False)

    for area in areas:
        area.take_row = area.hand_out = lose_the_centre  # at the first round's targets
        area.machine._reply = lose_the_centre
    network.run_until(end + 1.8)
    written = ((at_s, entry.record()) for at_s, entry in cluster.ledger.written)
    at_s, record = next((t, r) for t, r in written if (r.series, r.window.end) == ("window", end))
    assert not any(process.alive for process in lost)
    assert record.modes and at_s - end < most_s
    assert cluster.ledger.head.epoch - epoch == takeovers
