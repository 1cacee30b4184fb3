"""A short circuit's own energy must not get an area named."""

import numpy as np
import pytest

from swingwatch.arrays import LEAD_S, WINDOW_S
from swingwatch.estimator.area.energy_flow import energy_flows
from swingwatch.estimator.certify.sources import find_source
from swingwatch.simulator.scenario import load_scenario
from swingwatch.simulator.world import World


def named(world, hz, end_s):
    lines = {area: world.line_settings(area) for area in range(world.areas)}
    span_s = end_s - LEAD_S - WINDOW_S, end_s
    flows = {area: energy_flows(world.terminals(area, *span_s), [hz])[0].flows for area in lines}
    source = find_source(flows, lines)
    return source and source.area


@pytest.mark.slow
def test_so60_a_short_circuit_does_not_change_a_tones_source():
    world = World(load_scenario("forced"), 12, 704)
    [tone] = world.events.injections(100, 101)
    assert {named(world, 0.425, end_s) for end_s in range(82, 100, 2)} <= {tone.area, None}


@pytest.mark.slow
@pytest.mark.parametrize("seed", [56, 701, 719, 725, 740])
def test_so61_an_unstable_mode_names_only_the_area_that_truly_feeds_it_most(seed):
    world = World(load_scenario("unstable"), 12, seed)
    grid, poles = world.grid, world.events.poles(np.array([100.0]))[:, 0]
    shape, (near, far) = grid.shapes[:, mode := poles.real.argmax()], grid.lines.T
    supplies = np.bincount(near, grid.line_stiffness * (shape[near] * shape[far].conj()).imag)
    ends_s = *range(80, 128, 4), *range(584, 600, 2)
    found = {named(world, poles[mode].imag / (2 * np.pi), end_s) for end_s in ends_s}
    second, most = np.sort(supplies)[-2:]
    assert found - {None} == ({supplies.argmax()} if most > 2.5 * second else set())
