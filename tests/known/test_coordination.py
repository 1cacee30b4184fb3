"""Open bugs of the coordinators and the areas, in simulated time."""

import copy

from support.known import xfail_always

from bench.notices.cluster import QUIET, fit_of
from bench.protocol import faults
from bench.protocol.trial import CONFIG, warmed_up
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.model import GROWING
from swingwatch.protocol.timing import latest_end

DAY_S = 86400
SWINGING = Participant(fit_of([(1.13, 200, GROWING)]))


def ambient_records_in_48_s(late_s):
    cluster = warmed_up(seed=1)
    network = cluster.network
    cluster.respondent = lambda area, end: QUIET
    cluster.config = copy.deepcopy(CONFIG)
    cluster.config.estimator.sample_wait_s = 1.5
    for area in cluster.areas.values():
        area.complete_until = lambda end, now_s: network.now_s >= end + late_s
        area.start()
    network.run_until(network.now_s + 20)
    before = len(cluster.ledger.written)
    network.run_until(network.now_s + 48)
    return sum(entry.slot.series == "ambient" for _, entry in cluster.ledger.written[before:])


@xfail_always(reason="CO1: late windows stop the ambient series")
def test_co1_the_ambient_series_goes_on_while_every_stream_is_late():
    assert ambient_records_in_48_s(late_s=0.9) >= 3
    assert ambient_records_in_48_s(late_s=1.3) >= 3


@xfail_always(reason="PC7: swings during a cut of over 57 s reach no record")
def test_pc7_a_swing_of_an_area_that_is_cut_off_for_90_s_is_recorded():
    cluster = warmed_up(seed=1)
    network = cluster.network
    ends = range(latest_end(network.now_s) + 4, latest_end(network.now_s) + 20, 2)
    cluster.respondent = lambda area, end: SWINGING if area == 3 and end in ends else QUIET
    faults._cut(cluster, "area-3", cluster.coordinators, 90)
    network.run_until(network.now_s + 150)
    records = (entry.record() for _, entry in cluster.ledger.written)
    assert set(ends) <= {record.window.end for record in records if record.notices}
