"""A few missed windows should not cost the answers of the following ones."""

import msgspec
import pytest
from support.estimates import verdict_of

from swingwatch.estimator.area.monitor import Monitor
from swingwatch.simulator.scenario import Scenario
from swingwatch.simulator.world import World

AREAS, MISSED = 40, (202, 204, 206)
STORY = {
    "grid": {"least_damping_pct": 5.8, "ambient_mhz": 0.25},
    "events": [
        {"kind": "short_circuit", "at_s": 7, "every_s": 36, "size_mhz": 60},
        {
            "kind": "forced",
            "at_s": 99,
            "for_s": 80,
            "frequency_hz": 0.435,
            "size_mhz": 20,
            "area": 7,
        },
    ],
}


@pytest.mark.slow
def test_a_gap_withholds_no_mode_that_is_far_from_the_tone():
    world, memory, withheld_hz = World(msgspec.convert(STORY, Scenario), AREAS, 1), b"", []
    monitors = [Monitor(areas=AREAS) for _ in range(AREAS)]
    for end in range(140, 214, 2):
        fits = {}
        for area, monitor in enumerate(monitors):
            fit = monitor.observe(end, world.samples(area, end - 28, end), None)
            if fit and end not in MISSED:
                fits[area] = fit
        verdict = verdict_of(fits, 4, range(AREAS), reputation=memory)
        memory = verdict.reputation
        if end > MISSED[-1]:
            near = (mode for mode in verdict.withheld if mode.reason == "near_forced_tone")
            withheld_hz += [mode.frequency_hz for mode in near]
    assert [hz for hz in withheld_hz if abs(hz - 0.435) > 0.2] == []
