"""Open bugs of the estimates, on seeded recordings that `swingwatch.analyze` reads."""

import numpy as np
import pytest
from support.known import xfail_mostly
from support.stories import (
    false_modes_after,
    forcing_that_stops,
    near,
    played,
    tone_passes_after_fault,
)
from support.swings import TIMES_S, swings, tone

from swingwatch.estimator.area.monitor import Monitor

pytestmark = pytest.mark.slow


@xfail_mostly(reason="ES3: a fading tone is published as a natural mode")
@pytest.mark.parametrize(("seed", "take"), [(81, 1), (82, 1)])
def test_es3_a_fading_tone_between_two_modes_is_no_natural_mode(tmp_path, seed, take):
    world, _, records = played(tmp_path, tone_passes_after_fault, seed, take, 30)
    modes = [mode for record in records for mode in near(record.modes, world.tones[0].hz)]
    assert not [mode.damping_pct for mode in modes if mode.kind == "natural"]


@xfail_mostly(reason="CO14: a second disturbance gives wrong modes")
@pytest.mark.parametrize(("story", "seed"), [("fault", 0), ("burst", 7)])
def test_co14_a_second_disturbance_gives_no_mode_that_the_grid_lacks(tmp_path, story, seed):
    assert false_modes_after(tmp_path, story, seed) == []


@xfail_mostly(reason="PC13: a mode is published between two true ones")
def test_pc13_every_published_mode_is_one_that_the_grid_has(tmp_path):
    assert false_modes_after(tmp_path, "fault", 700012) == []


@xfail_mostly(reason="ES7: withheld ranges lie at no mode")
def test_es7_nearly_all_ranges_lie_at_a_mode_or_at_the_tone(tmp_path):
    true, records = forcing_that_stops(tmp_path, 0)
    listed_hz = [entry.frequency_hz for record in records for entry in record.withheld]
    inter_area = [hz for hz in listed_hz if hz < true[-1].frequency_hz and abs(hz - 0.708) > 0.03]
    assert np.mean([bool(near(true, hz)) for hz in inter_area]) >= 0.95


@xfail_mostly(reason="ES43: a coarse sensor that freezes looks like one on a calm grid")
def test_es43_sensors_in_two_decimals_that_froze_10_s_ago_do_not_say_quiet():
    samples = (swings({}, sensors=3, seed=1) + tone(0.02, 8)).round(2)
    samples[:, TIMES_S >= 10] = samples[:, TIMES_S < 10][:, -1:]
    assert Monitor().observe(28, samples, None) is None


@xfail_mostly(reason="ES24: the corners of a calm grid's lines are smaller than their rounding")
def test_es24_lines_between_two_values_a_second_in_steps_of_1_mhz_are_not_quiet():
    rows = np.array([np.interp(TIMES_S, TIMES_S[::15], hz[::15]) for hz in swings({}, sensors=3)])
    assert Monitor().observe(28, rows.round(3), None) is None
