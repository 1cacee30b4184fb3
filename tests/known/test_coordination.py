"""Open bugs of the coordinators and the areas, in simulated time."""

import pytest
from support.known import xfail_always

from bench.notices.cluster import QUIET, fit_of
from bench.protocol import faults
from bench.protocol.trial import warmed_up
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.model import GROWING
from swingwatch.protocol.timing import latest_end

SWINGING = Participant(fit_of([(1.13, 200, GROWING)]))


@pytest.mark.slow
@xfail_always(reason="PC7: swings that are reported over 11 minutes late miss their own records")
@pytest.mark.parametrize("ways", [(1, -1), (1,)], ids=["both_ways", "outwards"])
def test_pc7_a_swing_of_an_area_that_is_cut_off_for_12_minutes_is_recorded(ways):
    cluster = warmed_up(seed=1)
    network = cluster.network
    ends = range(latest_end(network.now_s) + 4, latest_end(network.now_s) + 20, 2)
    cluster.respondent = lambda area, end: SWINGING if area == 3 and end in ends else QUIET
    faults._cut(cluster, "area-3", cluster.coordinators, 720, ways)
    network.run_until(network.now_s + 760)
    records = (entry.record() for _, entry in cluster.ledger.written)
    assert set(ends) <= {record.window.end for record in records if record.notices}
