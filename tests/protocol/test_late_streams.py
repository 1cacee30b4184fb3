"""Every stream runs late, so all answers come from refits."""

from bench.notices.cluster import QUIET, fit_of
from bench.protocol.trial import warmed_up
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.model import LocalFit
from swingwatch.protocol.timing import latest_end

LATE_S = 9


def late_cluster():
    cluster = warmed_up(seed=1)
    network = cluster.network
    for area in cluster.areas.values():
        area.stamps_error_s = -LATE_S
        area.take_late_span_s = lambda: (network.now_s - LATE_S - 2, network.now_s - LATE_S)
    return cluster, latest_end(network.now_s) + 2


def standing(cluster):
    records = (entry.record() for _, entry in cluster.ledger.written)
    return {record.window.end: record for record in records if record.series == "window"}


def test_a_refit_waits_until_the_late_streams_have_reached_the_windows_end():
    cluster, first = late_cluster()
    cluster.network.run_until(first + 40)
    records = standing(cluster)
    assert all(records[end].modes for end in range(first, first + 28, 2))


def test_refits_hand_the_swings_history_on():
    def respondent(area, end):
        if (number := (end - first) // 2) < 2:
            return QUIET
        if number < 6:
            return Participant(fit_of(votes=[(0.7, 0, 0.1, 10)]))
        if number < 9:
            return Participant(LocalFit("disturbance_in_progress"))
        return Participant(fit_of(votes=[(0.3, 6, 0.2, 40), (0.7, 2, 0.1, 40)]))

    cluster, first = late_cluster()
    cluster.respondent = respondent
    cluster.network.run_until(first + 40)
    records = [standing(cluster)[end] for end in range(first + 18, first + 26, 2)]
    assert [[mode.reason for mode in each.withheld] for each in records] == [
        ["near_forced_tone"]
    ] * 4


def test_sc4_a_refusal_says_that_the_samples_are_late():
    cluster, first = late_cluster()
    cluster.network.run_until(first + 6)
    assert standing(cluster)[first + 2].samples_late_s == LATE_S
    assert standing(cluster)[first - 2].samples_late_s is None
