"""Open bugs that the fixes of the estimates left or brought, on seeded recordings."""

import numpy as np
import pytest
from support import modal_grid
from support.known import xfail_mostly
from support.modal_grid import RATE

import swingwatch

pytestmark = pytest.mark.slow


def grid(seconds, seed=0):
    return modal_grid.World(np.random.default_rng(seed), 10, seconds)


def ringing(at_s=31, pct=4.0, seconds=70):
    world = grid(seconds)
    world.main.damping_pct = pct
    world.blow(at_s, 60)
    return world


@pytest.fixture
def run(tmp_path):
    def run(world, *changes):
        """The window records, once each change has been made to the samples."""
        world.spoilers += [
            lambda hz, change=change: np.copyto(hz, change(hz)) for change in changes
        ]
        world.record(tmp_path / "case.npz")
        return [
            r for r in swingwatch.analyze(tmp_path / "case.npz").records if r.series == "window"
        ]

    return run


def readings(records, world):
    return [m for r in records for m in r.modes if abs(m.frequency_hz - world.main.mean_hz) < 0.02]


def frozen(from_s, gap_s=0):
    def change(hz):
        time_s = np.arange(hz.shape[1]) / RATE
        held = np.where(time_s < from_s + gap_s, np.nan, hz[:, round(from_s * RATE), None])
        return np.where(time_s < from_s, hz, held)

    return change


def quiet_after(records, at_s):
    return [r.window.end for r in records if r.reason == "quiet" and r.window.end > at_s]


@xfail_mostly(reason="ES20: values that are held after a gap pass for measurements")
def test_es20_a_freeze_after_a_gap_is_not_a_quiet_grid(run):
    assert not quiet_after(run(ringing(40, 1.5), frozen(35.5, gap_s=1.2)), 40)


@xfail_mostly(reason="ES21: a poorly damped mode that was swinging is taken for a tone")
def test_es21_a_poor_mode_that_still_swings_at_a_fault_is_published(run):
    world = ringing(50, 2.0, 90)
    world.main.start_mhz = 40
    assert len(readings(run(world), world)) >= 8


@xfail_mostly(reason="ES22: a sensor with under half of its samples has no vote")
def test_es22_a_ringdown_with_every_third_sample_is_published(run):
    world = ringing()
    records = run(world, lambda hz: np.where(np.arange(hz.shape[1]) % 3, np.nan, hz))
    assert len(readings(records, world)) >= 8


@xfail_mostly(reason="ES22: a sensor that repeats six values a second has no vote")
def test_es22_a_ringdown_of_six_values_a_second_is_published(run):
    world = ringing()
    assert len(readings(run(world, lambda hz: hz[:, ::5].repeat(5, 1)), world)) >= 8


@xfail_mostly(reason="ES23: a coarse sensor at rest is taken for a frozen one")
def test_es23_a_calm_grid_is_quiet_in_steps_of_10_mhz(run):
    world = grid(60)
    world.offset_mhz[:] = 0
    assert {record.reason for record in run(world, lambda hz: hz.round(2))} == {"quiet"}


@xfail_mostly(reason="ES24: the images of a slow source's interpolation are fitted as modes")
def test_es24_interpolated_values_give_no_mode_that_the_grid_lacks(run):
    world = ringing()

    def interpolated(hz):
        return np.array([np.interp(world.t, world.t[::15], row[::15]) for row in hz])

    assert not [m for r in run(world, interpolated) for m in r.modes if m.frequency_hz > 1]


def swelling(world):
    return 1 + 0.8 * np.sin(2 * np.pi * (world.t / world.draw(15, 30) + world.draw(0, 1)))


@xfail_mostly(reason="ES25: a tone that swells and fades quickly is published as a mode")
def test_es25_a_quickly_swelling_tone_is_no_natural_mode(run):
    world = grid(150, seed=21)
    hz = (world.main.mean_hz + world.fast.mean_hz) / 2
    world.force(hz, world.draw(8, 20), swelling(world))
    world.blow(world.draw(85, 110), world.draw(40, 100))
    modes = [mode for record in run(world) for mode in record.modes if mode.kind == "natural"]
    assert not [mode.damping_pct for mode in modes if abs(mode.frequency_hz - hz) < 0.04]
