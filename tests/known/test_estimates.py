"""Open bugs of the estimates, on seeded recordings that `swingwatch.analyze` reads."""

import zlib

import numpy as np
import pytest
from support import modal_grid
from support.known import xfail_mostly
from support.modal_grid import RATE

import swingwatch
from swingwatch.simulator.grid import damping_pct, frequency_hz
from swingwatch.simulator.scenario import (
    DampingChange,
    Forced,
    Forgery,
    GridSettings,
    Scenario,
    ShortCircuit,
    Trip,
)
from swingwatch.simulator.world import World

pytestmark = pytest.mark.slow


def step_any(w):
    """A ringing mode falls from 5 to 11% to between -1 and 2.5%."""
    healthy_pct, poor_pct, after_s = w.draw(5, 11), w.draw(-1, 2.5), w.draw(3, 14)
    w.blow(at_s := w.draw(22, 24), w.spread(25, 120))
    w.main.damping_pct = w.ramp(healthy_pct, poor_pct, at_s + after_s)


def tone_passes_after_fault(w):
    """A tone between two modes sets in with a fault, and fades over 20 to 50 s."""
    fault = w.blow(w.draw(24, 28), w.draw(15, 60))
    level = w.ramp(0, 1, fault.at_s) * w.ramp(1, 0, fault.at_s, w.draw(20, 50))
    low, high = ((w.slow, w.main), (w.main, w.fast))[w.rng.integers(2)]
    hz = low.mean_hz + w.draw(0.45, 0.55) * (high.mean_hz - low.mean_hz)
    w.force(hz, w.draw(15, 40), level)


def tone_on_mode(w):
    """Blows ring a healthy mode on which a tone of 1.5 to 8 mHz has been sounding all along."""
    mhz = float(np.exp(w.spread(np.log(1.5), np.log(8))))
    w.force(w.main.mean_hz + w.sign() * w.draw(0, 0.015), mhz)
    for at_s in w.times(36, first_s=60):
        w.blow(at_s, mhz * w.draw(6, 12))


def crowded_modes(w):
    """Five more modes, well damped and close together, as on a large grid."""
    for _ in range(5):
        w.add_mode(w.draw(0.5, 1.1), w.draw(4, 20), w.smooth_shape(w.draw(2, 4)), w.draw(0.3, 1))
    w.blow(w.draw(22, 24), w.draw(8, 20))


SECONDS = {step_any: 62, tone_passes_after_fault: 80, tone_on_mode: 200, crowded_modes: 50}


def windows_of(path):
    return [record for record in swingwatch.analyze(path).records if record.series == "window"]


@pytest.fixture
def run(tmp_path):
    def run(story, seed, take, areas):
        """The world, its truth, and the window records."""
        rng = np.random.default_rng([seed, take, zlib.crc32(story.__name__.encode())])
        story(world := modal_grid.World(rng, areas, SECONDS[story], take, 3))
        truth = world.record(tmp_path / "case.npz")
        return world, truth, windows_of(tmp_path / "case.npz")

    return run


def near(entries, hz):
    return [entry for entry in entries if abs(entry.frequency_hz - hz) <= 0.03]


def step_of(swing):
    """When its damping changed, and to what."""
    return np.flatnonzero(np.diff(swing.damping_pct))[0] / RATE, swing.damping_pct[-1]


@xfail_mostly(reason="ES3: a fading tone is published as a natural mode")
@pytest.mark.parametrize(("seed", "take"), [(81, 1), (82, 1)])
def test_es3_a_fading_tone_between_two_modes_is_no_natural_mode(run, seed, take):
    world, _, records = run(tone_passes_after_fault, seed, take, 30)
    modes = [mode for record in records for mode in near(record.modes, world.tones[0].hz)]
    assert not [mode.damping_pct for mode in modes if mode.kind == "natural"]


@xfail_mostly(reason="ES4: a doubtful mode is not marked")
def test_es4_a_mode_that_is_withheld_for_a_fall_may_be_poorly_damped(run):
    _, truth, records = run(step_any, 2, 2, 24)
    swing = truth.swings[1]
    step_s, _ = step_of(swing)
    failed = [
        entry
        for record in records
        for entry in near(record.withheld, swing.hz[0])
        if step_s < record.window.end < step_s + 10 and entry.reason == "model_fails"
    ]
    assert all(entry.may_be_poorly_damped for entry in failed)


@xfail_mostly(reason="ES4: a doubtful mode is not marked")
def test_es4_a_ringdown_over_a_known_tone_may_be_poorly_damped(run):
    world, _, records = run(tone_on_mode, 82, 2, 30)
    first_s = world.blows[0].at_s
    entries = [
        entry
        for record in records
        for entry in near(record.withheld, world.tones[0].hz)
        if first_s < record.window.end < first_s + 24
    ]
    assert entries
    assert all(entry.may_be_poorly_damped for entry in entries)


@xfail_mostly(reason="ES5: an undamped mode is called forced")
@pytest.mark.parametrize("case", [(3, 0, 24), (14, 1, 40)], ids=str)
def test_es5_a_mode_that_has_lost_its_damping_is_not_called_forced(run, case):
    _, _, records = run(step_any, *case)
    assert not [r.window.end for r in records for mode in r.modes if mode.kind == "forced"]


@xfail_mostly(reason="ES7: withheld ranges miss the truth")
def test_es7_nearly_all_ranges_hold_a_true_mode(run):
    """The docs promise 95 in 100. An entry at no true frequency counts as a miss."""
    held = []
    for seed in range(4):
        world, _, records = run(crowded_modes, seed, 0, 24)
        for entry in (entry for record in records for entry in record.withheld):
            low, high = entry.damping_range_pct
            same = [mode for mode in world.modes if abs(mode.hz - entry.frequency_hz) <= 0.03]
            held.append(any(low <= mode.damping_pct <= high for mode in same))
    assert np.mean(held) >= 0.95, f"{sum(held)} of {len(held)}"


def analyzed(path, rows):
    """`rows` has each area's samples."""
    areas = np.concatenate([[area] * len(own) for area, own in enumerate(rows)])
    np.savez(path, freq_hz=np.concatenate(rows), area_of_sensor=areas, rate=30)
    return windows_of(path)


@xfail_mostly(reason="ES13: forgers with an offset are neither excluded nor named")
def test_es13_forgers_who_add_30_mhz_are_excluded_or_named(tmp_path):
    forgers = [3, 11]
    scenario = Scenario(
        grid=GridSettings(least_damping_pct=5, sensors_per_area=4),
        events=[
            DampingChange(at_s=0, damping_pct=2),
            ShortCircuit(at_s=36, every_s=36, size_mhz=60),
        ],
        forgeries=[Forgery(kind="calm", areas=forgers, strength=8)],
    )
    world = World(scenario, 20, 0)

    def share_caught(offset_hz):
        rows = [world.samples(area, 0, 100) + offset_hz * (area in forgers) for area in range(20)]
        estimates = [record for record in analyzed(tmp_path / "case.npz", rows) if record.modes]
        assert len(estimates) >= 10
        excluded = sum(any(each.area in forgers for each in r.excluded) for r in estimates)
        named = sum(any(each.kind == "split" for each in r.notices) for r in estimates)
        return (excluded + named) / len(estimates)

    assert share_caught(0) >= 1 / 3
    assert share_caught(0.03) >= 1 / 3


def two_disturbances(story, rng):
    draw = rng.uniform
    first_s, mhz = draw(30, 34), draw(35, 100)
    second_s, first = first_s + draw(3, 12), ShortCircuit(at_s=first_s, size_mhz=mhz)
    if story == "fault":
        return [first, ShortCircuit(at_s=second_s, size_mhz=mhz * draw(0.15, 0.7))]
    if story == "trip":
        second = Trip(at_s=second_s, size_mhz=draw(20, 100), swing_mhz=mhz * draw(0.05, 0.2))
        return [Trip(at_s=first_s, size_mhz=300, swing_mhz=mhz / 2), second]
    for_s, size_mhz = draw(2, 8), mhz * draw(0.2, 1)
    return [first, Forced(at_s=second_s, for_s=for_s, size_mhz=size_mhz, mode=int(rng.integers(3)))]


@xfail_mostly(reason="CO14: a second disturbance gives wrong modes")
@pytest.mark.parametrize(("story", "seed"), [("fault", 0), ("trip", 3), ("burst", 7)])
def test_co14_a_second_disturbance_gives_no_mode_that_the_grid_lacks(tmp_path, story, seed):
    grid = GridSettings(sensors_per_area=3, damping_range_pct=(2, 9), ambient_mhz=0.5)
    events = two_disturbances(story, np.random.default_rng([seed, 7]))
    world = World(Scenario(grid=grid, events=events), 10, seed)
    records = analyzed(tmp_path / "case.npz", [world.samples(area, 0, 72) for area in range(10)])
    poles = world.events.seen_poles(np.array([1.0]))[:, 0]

    def is_true(mode):
        is_near = abs(frequency_hz(poles) - mode.frequency_hz) <= 0.03
        errors_pct = abs(damping_pct(poles) - mode.damping_pct)
        return any(is_near & (errors_pct <= max(1, 3 * mode.standard_error_pct)))

    natural = [mode for record in records for mode in record.modes if mode.kind == "natural"]
    assert [(m.frequency_hz, m.damping_pct) for m in natural if not is_true(m)] == []
