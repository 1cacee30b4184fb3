"""What happens in each kind of day, and what its liars show."""

from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
from scipy.signal import lfilter

from bench.days.plant import FILTER_S, HELD_S, STEP_HZ, WARM_S, Plant, outside_plant, own_plant
from swingwatch.arrays import Complexes, Floats
from swingwatch.estimator.area.ambient.trace import ticks
from swingwatch.estimator.model import poles_of
from swingwatch.simulator.grid import damping_pct, frequency_hz

FAMILIES = ("stiff", "crowded", "close", "meshed")
HEALTHY_PCT = (6.0, 20.0)
DRIFT_S, DRIFT_OF_DAMPING, DRIFT_OF_HZ = 3600, 0.15, 0.01  # deviations, as shares
STEP_EVERY_S, TRIP_EVERY_S, TONE_EVERY_S, GAP_EVERY_S = 3600, 900, 1200, 3600
CHANGE_AT_S, SLIDE_S, FALLEN_S = 3000, 600, 600
# When the records begin and end.
WATCHED_S = {
    "ordinary": (1200, 6000),
    "outside": (1200, 4800),
    "fall": (CHANGE_AT_S - 40, CHANGE_AT_S + FALLEN_S + 480),
    # A line opens, and all frequencies fall by 3 to 15%. In the second, one damping falls too.
    "switching": (CHANGE_AT_S - 40, CHANGE_AT_S + 1200),
    "switching-fall": (CHANGE_AT_S - 40, CHANGE_AT_S + FALLEN_S + 480),
    # Some loads become two or three times as restless, and the dampings stay.
    "restless": (CHANGE_AT_S - 40, CHANGE_AT_S + 1200),
    # A tone as large as the ambient swings starts within 0.025 Hz of a mode. Half of them wander.
    "tone": (CHANGE_AT_S - 40, CHANGE_AT_S + 400),
    # A mode that was at 15% or more steps to 6%, which is still healthy.
    "drop": (CHANGE_AT_S - 40, CHANGE_AT_S + 900),
    "slide": (CHANGE_AT_S - 40, CHANGE_AT_S + SLIDE_S + 60),
}


@dataclass(frozen=True)
class Day:
    kind: str
    seed: int
    traces: Floats  # [area, tick], as the areas show them. Those of liars are forged
    hostile: list[int]
    fakes: bool  # the liars fake falls. Otherwise they hide them
    courses: Complexes  # [mode, HELD_S]: the inter-area poles, from WARM_S before the start
    others: Complexes  # every other pole
    shapes: Complexes  # [area, mode]
    changed: int  # the mode that falls, or that liars say does

    def poles(self, at_s: float, over_s: int = 60) -> Complexes:
        """Their means over the last so many seconds."""
        last = int(at_s + WARM_S + FILTER_S) // HELD_S
        return np.asarray(self.courses[:, last + 1 - over_s // HELD_S : last + 1].mean(1))


def make_day(
    kind: str, seed: int, areas: int, outside: Path | None = None, contrasts: bool = False
) -> Day:
    """With `contrasts`, each area gives a second channel of the same day."""
    rng, end_s = np.random.default_rng([seed, 52]), WATCHED_S[kind][1]
    plant = _plant(kind, seed, areas, outside)
    held_s = np.arange(-WARM_S, end_s + 2 * HELD_S, HELD_S, dtype=np.float64) - FILTER_S
    times_s = held_s[0] + np.arange(len(held_s) * HELD_S * STEP_HZ) / STEP_HZ
    hz, healthy_pct = _healthy_courses(plant, rng, held_s, has_steps=kind == "ordinary")
    pct, mode = healthy_pct.copy(), plant.widest
    if kind == "slide":
        healthy_pct[mode] = 8
        pct[mode] = np.interp(held_s, [CHANGE_AT_S, CHANGE_AT_S + SLIDE_S], [8, 0.5])
    if kind == "drop":
        is_before = held_s < CHANGE_AT_S - HELD_S / 2
        healthy_pct[mode] = pct[mode] = np.where(is_before, pct[mode].clip(15), HEALTHY_PCT[0])
    if kind.startswith("switching"):
        hz[:, held_s >= CHANGE_AT_S - HELD_S / 2] *= rng.uniform(0.85, 0.97, (len(hz), 1))
    if kind.endswith("fall"):
        healthy_pct[mode] = pct[mode] = np.maximum(pct[mode], 8)
        pct[mode, (held_s >= CHANGE_AT_S - HELD_S / 2) & (held_s < CHANGE_AT_S + FALLEN_S - 5)] = 2
    if fakes := kind in ("ordinary", "outside") and seed // len(FAMILIES) % 2 == 1:
        healthy_pct[mode, held_s % 1500 > 900] = 1
    impulses = plant.loads(rng, len(times_s))
    if seed % 3:  # the loads swell and fade by a third, over minutes
        impulses *= np.exp(np.interp(times_s, held_s, _wander(rng, len(held_s), 200, 0.3)))
    if kind == "restless":
        impulses[np.ix_(rng.random(len(impulses)) < 0.3, times_s > CHANGE_AT_S)] *= rng.uniform(
            2, 3
        )
    _add_trips(plant, rng, impulses, times_s)
    _add_tones(plant, rng, impulses, times_s)
    if kind == "tone":
        tone_hz = rng.choice(hz[:, held_s.searchsorted(CHANGE_AT_S)]) + rng.uniform(-0.025, 0.025)
        size_mhz, on = (
            _ambient_mhz(seed) * rng.uniform(0.6, 2),
            abs(times_s - CHANGE_AT_S - 150) < 150,
        )
        force = rng.choice(plant.places)
        strays_hz = np.interp(
            times_s, held_s, _wander(rng, len(held_s), 60, 0.006 * (seed // 4 % 2))
        )
        paced_s = times_s + strays_hz.cumsum() / STEP_HZ / tone_hz
        impulses[:, on] += _tone(plant, force, 2 * np.pi * tone_hz, size_mhz, paced_s[on])
    noise = rng.standard_normal((len(plant.outputs), len(times_s)))
    hostile = np.argsort(-abs(plant.outputs[:, mode]))[: len(noise) // 10]
    if contrasts and plant.contrasts is not None:
        plant, noise = replace(plant, outputs=plant.contrasts), noise[:, ::-1]
    traces = plant.traces(impulses, poles_of(hz, pct), noise)
    if (pct != healthy_pct).any():
        traces[hostile] = plant.traces(impulses, poles_of(hz, healthy_pct), noise)[hostile]
    for trace in traces:
        for at_s in _moments(rng, end_s, GAP_EVERY_S):
            trace[ticks(at_s) : ticks(at_s + 2 * 30 ** rng.random())] = np.nan
    others, shapes = plant.poles[plant.modes :], plant.outputs[:, : plant.modes]
    return Day(kind, seed, traces, hostile.tolist(), fakes, poles_of(hz, pct), others, shapes, mode)


def _plant(kind: str, seed: int, areas: int, outside: Path | None) -> Plant:
    if kind == "outside" and outside:
        paths = sorted(outside.glob("*.npz"))
        return outside_plant(paths[seed % len(paths)])
    return healthy_plant(seed, areas)


def healthy_plant(seed: int, areas: int) -> Plant:
    settings = {
        "family": FAMILIES[seed % len(FAMILIES)],
        "damping_range_pct": HEALTHY_PCT,
        "ambient_mhz": _ambient_mhz(seed),
    }
    return own_plant(settings, areas, seed)


def _ambient_mhz(seed: int) -> float:
    return 1.0 if seed % 5 else 0.25


def _healthy_courses(
    plant: Plant, rng: np.random.Generator, held_s: Floats, has_steps: bool
) -> tuple[Floats, Floats]:
    poles, count = plant.poles[: plant.modes], len(held_s)
    hz, pct = (
        np.array([value * np.exp(_wander(rng, count, DRIFT_S, share)) for value in values])
        for values, share in (
            (frequency_hz(poles), DRIFT_OF_HZ),
            (damping_pct(poles), DRIFT_OF_DAMPING),
        )
    )
    for at_s in _moments(rng, held_s[-1], STEP_EVERY_S) if has_steps else ():
        mode, first = rng.integers(plant.modes), held_s.searchsorted(at_s)
        pct[mode, first:] *= rng.uniform(*HEALTHY_PCT) / pct[mode, first]
    least_pct = np.minimum(HEALTHY_PCT[0], damping_pct(poles))
    return hz, np.maximum(pct, least_pct[:, None])


def _add_trips(plant: Plant, rng: np.random.Generator, impulses: Floats, times_s: Floats) -> None:
    """Steps of load, which swing the grid by 2 to 10 mHz."""
    poles = plant.poles[: plant.modes]
    for at_s in _moments(rng, times_s[-1], TRIP_EVERY_S):
        force = plant.places[rng.integers(len(plant.places))]
        swings = abs(plant.outputs * (plant.inputs @ force))[:, : plant.modes]
        swings /= abs(poles) if plant.direct is None else 2 * np.pi
        size = 2e-3 * 5 ** rng.random() / np.sqrt((swings**2).sum(1).mean()) * rng.choice([-1, 1])
        after = times_s >= at_s
        impulses[:, after] += np.outer(force, size / STEP_HZ * np.exp((at_s - times_s[after]) / 60))


def _add_tones(plant: Plant, rng: np.random.Generator, impulses: Floats, times_s: Floats) -> None:
    """Of 0.1 to 1 mHz in the loudest area, for 1 to 5 minutes, at any frequency."""
    for at_s in _moments(rng, times_s[-1], TONE_EVERY_S):
        force, rad_s = plant.places[rng.integers(len(plant.places))], rng.uniform(0.6, 8)
        size_mhz = 0.1 * 10 ** rng.random()
        on = (times_s >= at_s) & (times_s < at_s + rng.uniform(60, 300))
        impulses[:, on] += _tone(plant, force, rad_s, size_mhz, times_s[on])


def _tone(plant: Plant, force: Floats, rad_s: float, size_mhz: float, times_s: Floats) -> Floats:
    size = size_mhz / 1000 / abs(plant.response_hz(force, 1j * rad_s)).max()
    return np.outer(force, size / STEP_HZ * np.sin(rad_s * times_s))


def _moments(rng: np.random.Generator, end_s: float, every_s: float) -> list[float]:
    return sorted(rng.uniform(0, end_s, rng.poisson(end_s / every_s)).tolist())


def _wander(rng: np.random.Generator, count: int, memory_s: float, deviation: float) -> Floats:
    keep, steps = np.exp(-HELD_S / memory_s), rng.standard_normal(count)
    steps[1:] *= np.sqrt(1 - keep**2)
    return np.asarray(lfilter([deviation], [1, -keep], steps))
