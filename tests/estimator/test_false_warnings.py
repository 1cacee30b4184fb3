"""What one area sees beside a large swing is no second danger."""

import pytest

from swingwatch.estimator.area.monitor import Monitor
from swingwatch.simulator.scenario import load_scenario
from swingwatch.simulator.world import World

pytestmark = pytest.mark.slow


@pytest.mark.parametrize(
    ("scenario", "seed", "area", "hz", "until_s"),
    [("forced", 302, 22, 0.22, 240), ("unstable", 305, 6, 0.89, 130)],
    ids=["a disturbance's onset", "a harmonic"],
)
def test_al44_it_is_named_but_is_no_warning(scenario, seed, area, hz, until_s):
    world, monitor, kinds = World(load_scenario(scenario), 40, seed), Monitor(areas=40), []
    for end in range(20, until_s, 2):
        span = area, end - 28, end
        swings = monitor.observe(end, world.samples(*span), world.terminals(*span)).swings
        kinds += swings["kind"][abs(swings["hz"] - hz) < 0.025].tolist() * (end > until_s - 16)
    assert kinds and not any(kinds)
