"""Open bugs of the estimates, on seeded recordings that `swingwatch.analyze` reads."""

import pytest
from support.known import xfail_always
from support.stories import (
    false_modes_after,
    grid,
    near,
    played,
    ranges_at_a_mode,
    readings,
    recorded,
    ringing,
    tone_passes_after_fault,
)

from tests.signals.test_pace import interpolated

pytestmark = pytest.mark.slow


@xfail_always(reason="ES3: a fading tone is published as a natural mode")
@pytest.mark.parametrize(("seed", "take"), [(81, 1), (82, 1)])
def test_es3_a_fading_tone_between_two_modes_is_no_natural_mode(tmp_path, seed, take):
    world, _, records = played(tmp_path, tone_passes_after_fault, seed, take, 30)
    modes = [mode for record in records for mode in near(record.modes, world.tones[0].hz)]
    assert not [mode.damping_pct for mode in modes if mode.kind == "natural"]


def test_es3_a_tone_that_starts_on_a_mode_with_a_fault_does_not_bend_its_damping(tmp_path):
    world = ringing(31, 6.0)
    world.force(world.main.mean_hz, 6, world.ramp(0, 1, 31))
    modes = [m for m in readings(recorded(tmp_path, world), world) if m.kind == "natural"]
    assert all(abs(m.damping_pct - 6) <= max(1, 3 * m.standard_error_pct) for m in modes)


@xfail_always(reason="CO14: a second disturbance gives wrong modes")
@pytest.mark.parametrize("seed", [7, 357, 20022])
def test_co14_a_second_disturbance_gives_no_mode_that_the_grid_lacks(tmp_path, seed):
    assert false_modes_after(tmp_path, "burst", seed) == []


@xfail_always(reason="PC13: a mode is published between two true ones")
def test_pc13_every_published_mode_is_one_that_the_grid_has(tmp_path):
    assert false_modes_after(tmp_path, "fault", 700012) == []


@xfail_always(reason="ES7: withheld ranges lie at no mode")
def test_es7_nearly_all_ranges_lie_at_a_mode_or_at_the_tone(tmp_path):
    assert ranges_at_a_mode(tmp_path, 5, tone_hz=0.391).count(False) <= 1


def test_es24_lines_between_one_value_a_second_do_not_bend_a_damping(tmp_path):
    world = grid(56, 123)
    world.main.damping_pct = 4
    world.blow(31, 60)
    records = recorded(tmp_path, world, lambda hz: interpolated(hz, 30).round(3))
    modes = readings(records, world)
    assert all(abs(m.damping_pct - 4) <= max(1, 3 * m.standard_error_pct) for m in modes)


@xfail_always(reason="ES24: one value a second gives a mode over 0.5 Hz the samples of its image")
def test_es24_a_mode_over_half_of_a_hidden_rate_is_not_published_at_its_image(tmp_path):
    world = grid(56, 21)
    world.main.hz, world.main.damping_pct = 0.557, 4
    world.blow(31, 60)
    records = recorded(tmp_path, world, lambda hz: interpolated(hz, 30).round(3))
    assert not [mode for record in records for mode in near(record.modes, 1 - 0.557)]
