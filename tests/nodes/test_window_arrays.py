"""Most of a window's cost is in running code that has gone cold, so caps on arrays and on calls
keep it down. Each cap is about a tenth over what is needed.

If a change needs more, `bench cost --arrays` shows where, and `bench cost` what that costs.
"""

import numpy as np
import pytest

from bench.cost.area import replayed_area
from bench.cost.frames import ORIGIN_S, real, simulated
from bench.cost.meter import Meter, counting_arrays, counting_calls
from swingwatch.simulator.scenario import load_scenario
from swingwatch.simulator.setup import Simulation

pytestmark = pytest.mark.real_time  # or the calls within the tests' clocks would count too

AREAS, SEED, AREA = 24, 1, 5
WARM_UP_S, SECONDS = 40, 76  # between them, one fault and its ringdown
FRONT_END = "decode", "cut out", "mend", "report", "health"


async def arrays_a_window(folder, sources, counting=counting_arrays):
    """By stage."""
    configurations = [source.configuration for source in sources]
    with counting() as made:
        async with replayed_area(folder, AREA, AREAS, configurations, Meter(made)) as area:
            for end in range(2, SECONDS + 1, 2):
                area.draft(end - 0.1, [source.take(end - 0.1) for source in sources])
                report = area.close(end, end, [source.take(end) for source in sources])
                area.tend(end + 0.3)
                assert report or end < WARM_UP_S
                if end == WARM_UP_S:
                    area.take_spent()
    return {stage: 2 * n / (SECONDS - WARM_UP_S) for stage, n in area.take_spent().items()}


def test_arrays_are_counted_and_views_are_not():
    with counting_arrays() as made:
        np.sqrt(np.zeros(9))[2:].reshape(-1, 1)
    np.zeros(9)
    assert made() == 2


@pytest.mark.parametrize(
    ("scenario", "counting", "most", "most_in_front"),
    [
        ("hostile", counting_arrays, 1900, 190),
        ("quiet", counting_arrays, 540, 100),
        ("hostile", counting_calls, 5700, 1620),
        ("quiet", counting_calls, 2280, 1170),
    ],
)
async def test_a_window_makes_few_arrays_and_calls(
    tmp_path, scenario, counting, most, most_in_front
):
    simulation = Simulation.of(load_scenario(scenario), AREAS, SEED, ORIGIN_S)
    made = await arrays_a_window(tmp_path, simulated(simulation, AREA), counting)
    in_front = sum(made[stage] for stage in FRONT_END)
    assert 0 < sum(made.values()) <= most and 0 < in_front <= most_in_front, made


@pytest.mark.slow
@pytest.mark.parametrize("rings", [True, False])
async def test_ten_times_the_pmus_make_few_more(tmp_path, rings):
    few, many = [await arrays_a_window(tmp_path / str(n), real(0, n, rings)) for n in (5, 50)]
    assert sum(many.values()) < 1.6 * sum(few.values()), (few, many)
