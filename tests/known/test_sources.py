"""Open bugs of naming a swing's source."""

import pytest
from support.known import xfail_mostly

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
@xfail_mostly(reason="SO60: a short circuit in the span gets a wrong area named")
def test_so60_a_short_circuit_does_not_change_a_tones_source():
    world = World(load_scenario("forced"), 12, 704)
    [tone] = world.events.injections(100, 101)
    assert {named(world, 0.425, end_s) for end_s in range(82, 100, 2)} <= {tone.area, None}


@pytest.mark.slow
@xfail_mostly(reason="SO61: a mode that is unstable everywhere gets a source")
def test_so61_a_mode_that_is_unstable_everywhere_has_no_source():
    world = World(load_scenario("unstable"), 12, 56)
    assert {named(world, 0.281, end_s) for end_s in range(584, 600, 2)} == {None}
