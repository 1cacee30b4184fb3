"""An island should get its notice however late its areas report, as a swing does."""

from dataclasses import replace

import pytest
from support.known import xfail_always

from bench.protocol.trial import warmed_up
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.model import LocalFit
from swingwatch.nodes.area_late import LateWatch
from swingwatch.protocol.timing import latest_end
from tests.protocol.test_owed import cut_off, run

GRID = LocalFit("quiet", means_hz=(60, 60), newest_hz=60)
ISLAND = replace(GRID, means_hz=(60.2, 60.2), newest_hz=60.2)


@xfail_always(reason="QA5: a second look is reported only if it has a swing")
def test_qa5_an_area_reports_the_frequency_of_a_window_whose_samples_all_came_late():
    watch = LateWatch(look=lambda end: ISLAND, is_whole=lambda end: True)
    watch.closed(100, None)
    watch.came_late(96)
    watch.tend(105)
    assert [end for end, _ in watch.take_reports()] == [100]


QA6 = xfail_always(reason="QA6: an area keeps only the reports that have a swing")


@pytest.mark.parametrize("is_cut_off", [False, pytest.param(True, marks=QA6)])
def test_qa6_an_island_that_came_and_went_during_a_cut_is_listed(is_cut_off):
    cluster, grid, island = warmed_up(seed=1), Participant(GRID), Participant(ISLAND)
    first = latest_end(cluster.network.now_s) + 6
    ends = range(first, first + 12, 2)
    cluster.respondent = lambda area, end: island if area == 3 and end in ends else grid
    if is_cut_off:
        cut_off(cluster, 24)
    records = run(cluster, 90)
    told = (each for record in records for each in (*record.notices, *record.earlier_swings))
    assert any(each.kind == "split" for each in told)
