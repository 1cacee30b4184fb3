"""`drill upgrade` judges a window by the estimator of a release that may have decided it."""

import sys
from unittest.mock import Mock

import pytest
from support.estimates import verdict_of

from drill import judge
from drill.earlier_release import EarlierRelease
from swingwatch.estimator.area.local import fit_window
from swingwatch.record import Window
from swingwatch.simulator.scenario import Scenario, ShortCircuit
from swingwatch.simulator.world import World


@pytest.mark.slow
def test_up3_a_mode_that_the_earlier_release_rightly_published_is_no_breach(monkeypatch):
    """This release is made to differ by 2 points, and the same code stands for the earlier one."""

    def two_points_more(*arguments):
        verdict = honest_only(*arguments)
        for mode in verdict.modes:
            mode.damping_pct += 2
        return verdict

    def breaches(ran_until_s):
        return judge._grade(
            None, {}, record, {}, EarlierRelease(sys.executable, ran_until_s)
        ).breaches

    world, honest_only = (
        World(Scenario(events=[ShortCircuit(at_s=29, size_mhz=100)]), 10, 0),
        judge._honest_only,
    )
    monkeypatch.setattr(judge, "_simulation", lambda _: Mock(world=world, origin_s=0, areas=10))
    monkeypatch.setattr(judge, "_had", lambda _: {})
    monkeypatch.setattr(judge, "_honest_only", two_points_more)
    fits = {area: fit_window(world.samples(area, 22, 50)) for area in range(10)}
    record = verdict_of(fits, 1).as_record(Window(30, 50))
    assert breaches(ran_until_s=49) and not breaches(ran_until_s=51)
    record.modes[0].damping_pct -= 1.1
    assert breaches(ran_until_s=51)
