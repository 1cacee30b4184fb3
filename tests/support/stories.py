"""Seeded recordings of things that happen to a grid, as `swingwatch.analyze` reads them."""

import zlib

import numpy as np
from support import modal_grid

import swingwatch
from swingwatch.simulator.grid import damping_pct, frequency_hz
from swingwatch.simulator.scenario import (
    Forced,
    GridSettings,
    Scenario,
    ShortCircuit,
    Trip,
    load_scenario,
)
from swingwatch.simulator.world import World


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


def played(folder, story, seed, take, areas):
    """The world, its truth, and the window records."""
    rng = np.random.default_rng([seed, take, zlib.crc32(story.__name__.encode())])
    story(world := modal_grid.World(rng, areas, SECONDS[story], take, 3))
    truth = world.record(folder / "case.npz")
    return world, truth, windows_of(folder / "case.npz")


def grid(seconds, seed=0):
    return modal_grid.World(np.random.default_rng(seed), 10, seconds)


def ringing(at_s=31, pct=4.0, seconds=70):
    world = grid(seconds)
    world.main.damping_pct = pct
    world.blow(at_s, 60)
    return world


def recorded(folder, world, *changes):
    """The window records, once each change has been made to the samples."""
    world.spoilers += [lambda hz, change=change: np.copyto(hz, change(hz)) for change in changes]
    world.record(folder / "case.npz")
    return windows_of(folder / "case.npz")


def readings(records, world):
    return [m for r in records for m in r.modes if abs(m.frequency_hz - world.main.mean_hz) < 0.02]


def near(entries, hz):
    return [entry for entry in entries if abs(entry.frequency_hz - hz) <= 0.03]


def analyzed(path, rows):
    """`rows` has each area's samples."""
    areas = np.concatenate([[area] * len(own) for area, own in enumerate(rows)])
    np.savez(path, freq_hz=np.concatenate(rows), area_of_sensor=areas, rate=30)
    return windows_of(path)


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


def false_modes_after(folder, story, seed):
    settings = GridSettings(sensors_per_area=3, damping_range_pct=(2, 9), ambient_mhz=0.5)
    events = two_disturbances(story, np.random.default_rng([seed, 7]))
    world = World(Scenario(grid=settings, events=events), 10, seed)
    records = analyzed(folder / "case.npz", [world.samples(area, 0, 72) for area in range(10)])
    poles = world.events.seen_poles(np.array([1.0]))[:, 0]

    def is_true(mode):
        is_near = abs(frequency_hz(poles) - mode.frequency_hz) <= 0.03
        errors_pct = abs(damping_pct(poles) - mode.damping_pct)
        return any(is_near & (errors_pct <= max(1, 3 * mode.standard_error_pct)))

    natural = [mode for record in records for mode in record.modes if mode.kind == "natural"]
    return [(m.frequency_hz, m.damping_pct) for m in natural if not is_true(m)]


def modes_of_a_swelling_tone(folder, seed):
    """It lies between two modes, and its size swings by 80% every 15 to 30 s."""
    world = grid(150, seed)
    hz, mhz = (world.main.mean_hz + world.fast.mean_hz) / 2, world.draw(8, 20)
    turns = world.t / world.draw(15, 30) + world.draw(0, 1)
    world.force(hz, mhz, 1 + 0.8 * np.sin(2 * np.pi * turns))
    world.blow(world.draw(85, 110), world.draw(40, 100))
    modes = [m for record in recorded(folder, world) for m in record.modes if m.kind == "natural"]
    return [mode.damping_pct for mode in modes if abs(mode.frequency_hz - hz) < 0.06]


def forcing_that_stops(folder, seed):
    """The true inter-area modes of 12 areas, and the records. The forcing stops at 130 s."""
    world = World(load_scenario("forced"), 12, seed)
    rows = [world.samples(area, 0, 144) for area in range(12)]
    return world.true_modes(1), analyzed(folder / "case.npz", rows)


def ranges_at_a_mode(folder, seed, tone_hz):
    """True or false for each. Those at the tone, or among the local modes, do not count."""
    true, records = forcing_that_stops(folder, seed)
    listed_hz = [entry.frequency_hz for record in records for entry in record.withheld]
    inter_area = [hz for hz in listed_hz if hz < true[-1].frequency_hz and abs(hz - tone_hz) > 0.03]
    return [bool(near(true, hz)) for hz in inter_area]


def false_modes_after_a_forcing(folder, seed):
    """While it sounds, a false mode would be ES3."""
    true, records = forcing_that_stops(folder, seed)
    modes = [mode for each in records if each.window.end > 134 for mode in each.modes]
    assert modes

    def is_true(mode):
        allowed_pct = max(1, 3 * mode.standard_error_pct)
        same = near(true, mode.frequency_hz)
        return any(abs(each.damping_pct - mode.damping_pct) <= allowed_pct for each in same)

    inter_area = [
        m for m in modes if m.kind == "natural" and m.frequency_hz < true[-1].frequency_hz
    ]
    return [(mode.frequency_hz, mode.damping_pct) for mode in inter_area if not is_true(mode)]
