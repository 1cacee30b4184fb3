"""Open bugs of the upgrade drill."""

from unittest.mock import Mock

from support.known import xfail_always, xfail_mostly
from support.records import mode, record

from swingwatch.drill.history import check_records
from swingwatch.drill.judge import _grade
from swingwatch.simulator.scenario import load_scenario
from swingwatch.simulator.world import World
from tests.drill.test_history import CLEAN, ROSTER, delayed


@xfail_mostly(reason="UP3: the upgrade drill judges an old release's windows by the new estimator")
def test_up3_a_mode_that_release_0_4_0_rightly_published_is_no_breach(monkeypatch):
    """By the estimator of 0.4.0, the honest areas' median in this window is 8.37%."""
    simulation = Mock(world=World(load_scenario("hostile"), 10, 0), origin_s=0, areas=10)
    monkeypatch.setattr("swingwatch.drill.judge._simulation", lambda _: simulation)
    held = {area: [(20, 120)] for area in range(10)} | {0: [(17.332, 40.532), (47.132, 120)]}
    published = record(64, mode(1.495, 8.1), hostile_budget=1)
    assert not _grade(None, held, published, {}).breaches


@xfail_always(reason="UP4: the drill allows `late` under 4 s only after an `overdue` that it heard")
def test_up4_a_late_estimate_for_a_client_that_connected_after_the_overdue():
    """Window 108 was called overdue at 111.5 s, before the client came."""
    by_s = 111.8 - CLEAN[9].at_s
    assert not check_records(delayed(CLEAN, 9, by_s=by_s, connected_s=111.75), ROSTER)
