"""What is published and withheld on whole recordings."""

import numpy as np
import pytest
from support import modal_grid
from support.forms import NAMES, T, forced, wide
from support.modal_grid import RATE
from support.stories import (
    analyzed,
    crowded_modes,
    false_modes_after,
    false_modes_after_a_forcing,
    forcing_that_stops,
    modes_of_a_swelling_tone,
    near,
    played,
    ranges_at_a_mode,
    readings,
    recorded,
    ringing,
    step_any,
    tone_on_mode,
    tone_passes_after_fault,
)

import swingwatch
from swingwatch.simulator.scenario import DampingChange, GridSettings, Scenario, ShortCircuit
from swingwatch.simulator.world import World

pytestmark = pytest.mark.slow


def step_of(swing):
    """When its damping changed, and to what."""
    return np.flatnonzero(np.diff(swing.damping_pct))[0] / RATE, swing.damping_pct[-1]


def test_a_mode_that_is_withheld_for_a_fall_may_be_poorly_damped(tmp_path):
    _, truth, records = played(tmp_path, step_any, 2, 2, 24)
    swing = truth.swings[1]
    step_s, _ = step_of(swing)
    failed = [
        entry
        for record in records
        for entry in near(record.withheld, swing.hz[0])
        if step_s < record.window.end < step_s + 10 and entry.reason == "model_fails"
    ]
    assert failed
    assert all(entry.may_be_poorly_damped for entry in failed)


def test_a_ringdown_over_a_known_tone_may_be_poorly_damped(tmp_path):
    world, _, records = played(tmp_path, tone_on_mode, 82, 2, 30)
    first_s = world.blows[0].at_s
    entries = [
        entry
        for record in records
        for entry in near(record.withheld, world.tones[0].hz)
        if first_s < record.window.end < first_s + 24
    ]
    assert entries
    assert all(entry.may_be_poorly_damped for entry in entries)


@pytest.mark.parametrize("case", [(3, 0, 24), (14, 1, 40)], ids=str)
def test_a_mode_that_has_lost_its_damping_is_not_called_forced(tmp_path, case):
    _, _, records = played(tmp_path, step_any, *case)
    assert not [r.window.end for r in records for mode in r.modes if mode.kind == "forced"]


def test_nearly_all_ranges_hold_a_true_mode(tmp_path):
    """The docs promise 95 in 100. An entry at no true frequency counts as a miss."""
    held = []
    for seed in range(4):
        world, _, records = played(tmp_path, crowded_modes, seed, 0, 24)
        for entry in (entry for record in records for entry in record.withheld):
            low, high = entry.damping_range_pct
            same = [mode for mode in world.modes if abs(mode.hz - entry.frequency_hz) <= 0.03]
            held.append(any(low <= mode.damping_pct <= high for mode in same))
    assert np.mean(held) >= 0.95, f"{sum(held)} of {len(held)}"


def test_a_poor_mode_that_still_swings_at_a_fault_is_published(tmp_path):
    world = ringing(50, 2.0, 90)
    world.main.start_mhz = 40
    assert len(readings(recorded(tmp_path, world), world)) >= 8


def test_and_so_is_one_that_load_noise_kept_swinging(tmp_path):
    world = ringing(90, 1.5, 116)
    world.main.load = 4
    assert len(readings(recorded(tmp_path, world), world)) >= 8


@pytest.mark.parametrize("seed", [6, 16, 21, 24])
def test_a_quickly_swelling_tone_is_no_natural_mode(tmp_path, seed):
    assert not modes_of_a_swelling_tone(tmp_path, seed)


@pytest.mark.parametrize("seed", [81, 82])
def test_a_tone_that_came_with_a_fault_is_withheld_once_it_fades_ever_faster(tmp_path, seed):
    world, _, records = played(tmp_path, tone_passes_after_fault, seed, 1, 30)
    entries = [each for record in records for each in near(record.withheld, world.tones[0].hz)]
    open_pct = [e.damping_range_pct for e in entries if e.reason == "forced_or_undamped"]
    assert sum(low <= 0 and high > 1 for low, high in open_pct) >= 3


@pytest.mark.parametrize(("story", "seed"), [("trip", 3), ("trip", 7), ("burst", 2), ("fault", 0)])
def test_a_second_disturbance_gives_no_sideband_and_no_growing_mode(tmp_path, story, seed):
    assert false_modes_after(tmp_path, story, seed) == []


@pytest.mark.parametrize(("story", "seed"), [("fault", 7), ("fault", 52), ("burst", 9186)])
def test_a_reading_that_a_second_disturbance_drags_down_is_not_published(tmp_path, story, seed):
    assert false_modes_after(tmp_path, story, seed) == []


@pytest.mark.parametrize("seed", [12, 20005])
def test_je11_a_tone_that_sounded_before_the_recording_does_not_bend_its_mode(tmp_path, seed):
    world = modal_grid.World(np.random.default_rng(seed), 12, 50)
    world.force(world.main.mean_hz + world.draw(-0.015, 0.015), mhz := world.draw(3, 8))
    world.blow(5, mhz * world.draw(6, 12))
    for mode in (m for r in recorded(tmp_path, world) for m in r.modes if m.kind == "natural"):
        true = min(world.modes, key=lambda each: abs(each.mean_hz - mode.frequency_hz))
        assert near([mode], true.mean_hz)
        assert abs(mode.damping_pct - true.damping_pct) <= max(1, 3 * mode.standard_error_pct)


def test_je12_areas_that_blur_two_modes_in_a_first_span_are_not_taken_for_liars(tmp_path):
    grid = GridSettings(sensors_per_area=3, family="close")
    world = World(Scenario(grid=grid, events=[ShortCircuit(at_s=14, size_mhz=80)]), 19, 8)
    records = analyzed(tmp_path / "case.npz", [world.samples(area, 0, 24) for area in range(19)])
    assert "second_camp" not in [record.reason for record in records]


@pytest.mark.parametrize(("areas", "seed"), [(12, 5), (6, 5), (6, 0), (6, 8)])
def test_the_onset_of_a_forced_swing_is_no_ringdown(tmp_path, areas, seed):
    hz = 60 + forced(T, areas, seed=seed)[0]
    analysis = swingwatch.analyze(wide(tmp_path / "case.csv", NAMES[:areas], hz=hz))
    assert not [event for event in analysis.events if event["kind"] == "ringdown"]
    # All its areas swing in phase, as they could in a mode with no damping.
    assert not [mode for record in analysis.records for mode in record.modes]
    assert {each.reason for each in analysis.records[-1].withheld} == {"forced_or_undamped"}


@pytest.mark.parametrize("seed", [1, 3])
def test_an_undamped_mode_that_a_recording_opens_on_is_not_called_forced(tmp_path, seed):
    grid = GridSettings(least_damping_pct=5.8, ambient_mhz=0.5, sensors_per_area=3)
    events = [ShortCircuit(at_s=30, size_mhz=12), DampingChange(at_s=30, for_s=100, damping_pct=0)]
    world = World(Scenario(grid=grid, events=events), 12, seed)
    records = analyzed(tmp_path / "case.npz", [world.samples(area, 55, 100) for area in range(12)])
    assert "forced" not in {mode.kind for record in records for mode in record.modes}
    assert "forced_or_undamped" in {each.reason for record in records for each in record.withheld}


@pytest.mark.parametrize("seed", [0, 2])
def test_no_mode_is_published_between_two_true_ones_after_a_forcing_has_stopped(tmp_path, seed):
    assert false_modes_after_a_forcing(tmp_path, seed) == []


def test_nearly_all_ranges_lie_at_a_mode_or_at_the_tone(tmp_path):
    assert ranges_at_a_mode(tmp_path, 0, tone_hz=0.708).count(False) <= 1


def test_a_tone_that_begins_just_before_a_fault_is_never_a_natural_mode(tmp_path):
    _, records = forcing_that_stops(tmp_path, 0)
    assert {mode.kind for each in records for mode in near(each.modes, 0.708)} == {"forced"}
