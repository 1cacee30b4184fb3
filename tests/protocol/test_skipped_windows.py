"""An area that had no processor time looks for swings in the windows that it skipped."""

from bench.notices.cluster import fit_of
from swingwatch.estimator.model import GROWING, LocalFit
from swingwatch.nodes.area_late import LateWatch
from swingwatch.protocol.messages import MAX_LATE_REPORTS


def reported(closed_ends, swinging):
    """The ends in the late reports of each window that the area closes."""

    def look(end):
        return fit_of([(0.7, 40, GROWING)]) if end in swinging else LocalFit("quiet")

    watch, sent = LateWatch(look, lambda end: True), []
    for end in closed_ends:
        watch.closed(end, look(end))
        sent.append([late_end for late_end, _ in watch.take_reports()])
        watch.tend(end + 1)
    return sent


def test_each_skipped_window_with_a_swing_is_reported_once():
    sent = reported([100, *range(130, 160, 2)], swinging=range(104, 200))
    assert [end for ends in sent for end in ends] == list(range(104, 130, 2))
    assert max(map(len, sent)) <= MAX_LATE_REPORTS


def test_an_area_catches_up_only_once_it_keeps_up():
    assert reported([100, 104, 108, 110, 112], swinging=range(200)) == [[], [], [], [], [102, 106]]


def test_a_step_of_the_time_orders_no_more_than_the_samples_that_are_kept():
    sent = reported([100, *range(9000, 9040, 2), *range(200, 240, 2)], swinging=range(10_000))
    assert all(8940 <= end < 9000 for ends in sent for end in ends)
