"""The areas' traces in a random hour: load noise, trips and tones, through imperfect sensors."""

from dataclasses import dataclass, replace
from functools import cache, cached_property

import numpy as np
from numpy.random import Generator
from scipy.signal import lfilter, upfirdn

from bench.days.plant import FILTER_S, STEP_HZ, Plant
from bench.learn.ambient.courses import (
    CHANGES,
    EVENTS,
    HELD_S,
    LOOKALIKES,
    WARM_S,
    Course,
    draw_event,
    make_course,
    wander,
)
from bench.learn.ambient.plants import between
from swingwatch.arrays import Complexes, Floats, Ints, Singles
from swingwatch.estimator.area.ambient.trace import STRIDE, TAPS, ticks
from swingwatch.estimator.model import poles_of
from swingwatch.simulator.grid import frequency_hz

HELD = HELD_S * STEP_HZ
LENGTHS_S = (1200, 2000, 3000, 4200, 4200)
POOL = 1 << 23  # of normal numbers, from which noise is cut, as that is faster than drawing it
HEARD = 0.08  # of the ambient swings: a smaller harmonic is not labelled as a tone


@dataclass
class Hour:
    plant: Plant  # its outputs are only those of the areas that were asked for
    course: Course
    seconds: int
    colour: tuple[float, float]  # the loads' memory in a step, and their white share
    noise: Floats  # [area]: of its sensors
    tones: list[tuple[float, float, float]]  # Hz, from, until
    traces: Floats  # [area, tick]

    def poles(self, at_s: float, over_s: int = 60) -> Complexes:
        """Their means over the last so many seconds."""
        last = min(int(at_s + WARM_S) // HELD_S, len(self.course.held_s) - 1)
        held = self._held_poles[:, max(last + 1 - over_s // HELD_S, 0) : last + 1]
        return np.concatenate([held.sum(1) / held.shape[1], self.plant.poles[self.plant.modes :]])

    @cached_property
    def _held_poles(self) -> Complexes:
        return poles_of(self.course.hz, self.course.pct)


def load_power(colour: tuple[float, float], rad_s: Floats) -> Floats:
    keep, white = colour
    lagged = (1 - keep**2) ** 0.5 / (1 - keep * np.exp(-1j * rad_s / STEP_HZ))
    return np.asarray(abs(lagged + white) ** 2)


def make_hour(plant: Plant, rng: Generator, areas: Ints, liars: int = 0, event: str = "") -> Hour:
    """The first `liars` of those areas show another course."""
    slowest, fastest = frequency_hz(plant.poles[[0, plant.modes - 1]])
    pace = np.clip(between(rng, 0.8, 1.3), 0.115 / slowest, 1.08 / fastest)
    inputs = plant.inputs * (1 if plant.direct is None else pace)
    direct = None if plant.direct is None else plant.direct[areas]
    plant = replace(plant, poles=plant.poles * pace, inputs=inputs, direct=direct)
    plant, seconds = replace(plant, outputs=plant.outputs[areas]), int(rng.choice(LENGTHS_S))
    event = event or draw_event(rng, EVENTS)
    course, colour = make_course(plant, rng, seconds, event), (0.0, 0.0)
    if rng.random() < (0.35 if direct is None else 0.9):
        keep = float(np.exp(-1 / STEP_HZ / between(rng, 0.1, 30)))
        colour = keep, between(rng, 0.01, 0.5) * (rng.random() < 0.5)
    hour = Hour(plant, course, seconds, colour, np.empty(0), [], np.empty(0))
    loads, swing = _loads(hour, rng), _swing(hour)
    hour.noise, sensed = _sensed(rng, len(areas), loads.shape[1], swing)
    _add_trips(hour, rng, loads, swing)
    _add_tones(hour, rng, loads, sensed, max(swing, float(np.median(hour.noise)) / 3))
    readings = _readings(hour, loads, course.pct)
    if liars:
        readings[:liars] = _readings(hour, loads, course.told_pct)[:liars]
    if rng.random() < 0.3:  # some areas' clocks or filters lag
        readings[:, 1:] -= rng.random((len(areas), 1), np.float32) / 2 * np.diff(readings)
    taps = (TAPS[::-1] * 1e-3 / swing).astype(np.float32)
    hour.traces = upfirdn(taps, readings + sensed, down=STRIDE)[:, ticks(WARM_S + FILTER_S) :]
    hour.traces = hour.traces.astype(float)
    for trace in hour.traces:
        for gap_s in rng.uniform(0, seconds, rng.poisson(seconds / 5000)):
            trace[ticks(gap_s) : ticks(gap_s + between(rng, 2, 80))] = np.nan
    if rng.random() < 0.08:  # nothing came from any area
        gap_s = rng.uniform(0, seconds)
        hour.traces[:, ticks(gap_s) : ticks(gap_s + between(rng, 10, 900))] = np.nan
    return hour


@cache
def _pool() -> Singles:
    return np.random.default_rng(0).standard_normal(POOL, np.float32)


def _normal(rng: Generator, rows: int, steps: int) -> Singles:
    return np.array([_pool()[at : at + steps] for at in rng.integers(POOL - steps, size=rows)])


def _coloured(white: Singles, keep: float, share: float) -> Singles:
    above = np.array([(1 - keep**2) ** 0.5 + share, -keep * share], np.float32)
    return np.asarray(lfilter(above, np.array([1, -keep], np.float32), white))


def _response(hour: Hour, rad_s: float) -> Complexes:
    """[area, load], in the units of the readings."""
    plant, poles, s = hour.plant, hour.poles(hour.seconds / 2), 1j * rad_s
    half = plant.outputs / (s - poles) @ plant.inputs / 2
    half += (plant.outputs / (-s - poles) @ plant.inputs).conj() / 2
    return np.asarray(half if plant.direct is None else (half + plant.direct) * s / (2 * np.pi))


def _swing(hour: Hour) -> float:
    """The usual size of the ambient swings."""
    poles = hour.poles(hour.seconds / 2)[: hour.plant.modes]
    powers = np.array([(abs(_response(hour, each)) ** 2).sum(1).mean() for each in poles.imag])
    powers *= load_power(hour.colour, poles.imag) / STEP_HZ * -poles.real
    return float(np.sqrt(np.median(powers) * len(poles)))


def _loads(hour: Hour, rng: Generator) -> Singles:
    """[load, step]"""
    course, many, count = hour.course, hour.plant.inputs.shape[1], len(hour.course.held_s)
    loads = _normal(rng, many, steps := count * HELD)
    if rng.random() < 0.2:  # some loads jump
        for row in np.flatnonzero(rng.random(many) < rng.random()):
            at = rng.integers(steps, size=int(steps / STEP_HZ / between(rng, 1, 100)))
            loads[row, at] += rng.normal(0, (steps / len(at)) ** 0.5, len(at))
    if course.event == "shared loads":
        share, signs = rng.uniform(0.3, 0.95), rng.choice([1, rng.choice([1, -1])], (many, 1))
        loads *= (1 - share) ** 0.5
        loads += share**0.5 * signs * _normal(rng, 1, steps)
    together, apart = rng.uniform(0, 0.45, 2) * (rng.random(2) < [0.65, 0.3])
    swells = wander(rng, many, count, between(rng, 100, 1500), apart)
    swells += wander(rng, 1, count, between(rng, 60, 900), together)
    if course.event == "restless":
        some = np.ix_(
            rng.random(many) < rng.choice([0.15, 0.3, 0.5, 1]), course.held_s > course.at_s
        )
        swells[some] += np.log(rng.uniform(1.5, 3.5)) * rng.choice([1, 1, 1, -1])
    loads.reshape(many, count, HELD)[:] *= np.exp(swells).astype(np.float32)[..., None]
    return _coloured(loads, *hour.colour) if hour.colour[0] else loads


def _sensed(rng: Generator, areas: int, steps: int, swing: float) -> tuple[Floats, Singles]:
    """The size of each area's noise, and all that is read besides the grid's modes."""
    # In the last range, the noise drowns every mode.
    low, high = [(0.03, 0.3), (0.2, 1.6), (20, 100)][rng.choice(3, p=[0.58, 0.38, 0.04])]
    noise = swing * between(rng, low, high) * np.exp(rng.normal(0, 0.35, areas))
    sensed = _normal(rng, areas, steps) * noise[:, None].astype(np.float32)
    if (kind := rng.random()) < 0.2:  # the noise is in the angle
        sensed[:, 1:] = 2 * np.diff(sensed)
    elif kind < 0.35:
        sensed = 0.6 * _coloured(sensed, np.exp(-1 / STEP_HZ / between(rng, 0.1, 3)), 0.3)
    if rng.random() < 0.35:  # the whole grid's frequency wanders, far more than it swings
        common = _normal(rng, 1, steps) * np.float32(swing * between(rng, 1, 25))
        common = _coloured(common, np.exp(-1 / STEP_HZ / between(rng, 30, 300)), 0)
        keep = np.exp(-1 / STEP_HZ / between(rng, 0.3, 10))
        sensed += lfilter([1 - keep], [1, -keep], common)
    if rng.random() < 0.1:  # spikes that the cleaning has missed
        at = rng.integers(sensed.size, size=int(sensed.size / between(rng, 300, 10000)))
        sensed.flat[at] += rng.normal(0, swing * between(rng, 3, 30), len(at))
    return noise, sensed


def _add_trips(hour: Hour, rng: Generator, loads: Singles, swing: float) -> None:
    plant, course, modes = hour.plant, hour.course, hour.plant.modes
    every_s = between(rng, 30, 300) if course.event == "trips" else between(rng, 600, 6000)
    moments = rng.uniform(0, hour.seconds, rng.poisson(hour.seconds / every_s)).tolist()
    rad_s, sizes_over_swing, repeated = plant.poles[:modes].imag, (1.5, 60.0), None
    if course.event in ("shaken", "spell"):
        every_s, least = between(rng, 20, 200), between(rng, 5, 100)
        moments = np.arange(rng.uniform(0, every_s), hour.seconds, every_s)
        moments = (moments + rng.uniform(0, every_s, len(moments)) * rng.choice([0, 0, 1])).tolist()
        sizes_over_swing = least, least * rng.choice([1, 2])
        repeated = rng.choice(plant.places) if rng.random() < 0.3 else None
    for at_s in moments + [course.at_s] * (course.event in CHANGES and rng.random() < 0.25):
        force, is_step = rng.choice(plant.places), rng.random() < 0.65
        force = force if repeated is None else repeated
        is_step &= course.event not in ("shaken", "spell") or rng.random() < 0.3
        sizes = abs(plant.outputs[:, :modes] * (plant.inputs[:modes] @ force)) / rad_s**is_step
        sizes *= 1 if plant.direct is None else rad_s / (2 * np.pi)
        wave = np.exp(-np.arange(3000) / between(rng, 100, 1000)) if is_step else np.array([10.0])
        wave *= rng.choice([-1, 1]) * swing * between(rng, *sizes_over_swing)
        part = loads[:, int((at_s + WARM_S) * STEP_HZ) :][:, : len(wave)]
        part += np.outer(force, wave[: part.shape[1]] / np.sqrt((sizes**2).sum(1).mean() + 1e-30))


def _add_tones(hour: Hour, rng: Generator, loads: Singles, sensed: Singles, swing: float) -> None:
    """Sizes are those in the loudest area, over the ambient swings'."""
    course, always = hour.course, (-WARM_S, 2.0 * hour.seconds)
    brief = rng.uniform(-200, hour.seconds, rng.poisson(rng.choice([0.3, 3]) * hour.seconds / 4000))
    wanted = [
        (rng.uniform(0.1, 1.3), (s, s + between(rng, 50, 600)), between(rng, 0.08, 1.5), False)
        for s in brief
    ]
    if rng.random() < 0.12:
        wanted.append((rng.uniform(0.1, 1.3), always, between(rng, 0.05, 10), False))
    chief = (course.at_s, course.at_s + course.lasts_s) if rng.random() < 0.7 else always
    if course.event == "tone":
        hz = course.hz[course.changed[0]].mean() + rng.normal(0, rng.choice([0.01, 0.03, 0.1]))
        wanted.append((max(hz, 0.1), chief, between(rng, 0.2, rng.choice([4, 30])), False))
    if course.event == "cycling":
        wanted.append((between(rng, 0.015, 0.5), chief, between(rng, 0.4, 30), True))
    if course.event in ("past tone", "new tone"):
        hz = course.hz[course.changed[0]].mean() + rng.normal(0, rng.choice([0.003, 0.015]))
        size, spans_s = between(rng, 0.3, 3), [(course.at_s, course.at_s + course.lasts_s)]
        if course.event == "past tone":
            edges_s = (
                course.at_s
                - np.r_[0, rng.uniform(60, 400, 2 * rng.choice([1, 1, 2, 3]) - 1)].cumsum()
            )
            size, spans_s = (
                size * rng.choice([1, 1, 8]),
                edges_s[::-1].clip(0).reshape(-1, 2).tolist(),
            )
        wanted += [(hz, span_s, size, False) for span_s in spans_s]
    in_sensors = 0.45 if course.event in LOOKALIKES else 0.2
    times_s = np.arange(loads.shape[1]) / STEP_HZ - WARM_S
    for hz, span_s, size, is_square in wanted:
        on, force = slice(*times_s.searchsorted(span_s)), rng.choice(hour.plant.places)
        stray_hz = between(rng, 0.001, 0.045) * (rng.random() < 0.45) * (hz / 3 if is_square else 1)
        memory_s, count = between(rng, 15, 100), len(course.held_s)
        strays, swells = (
            np.interp(times_s[on], course.held_s, wander(rng, 1, count, memory_s, by)[0])
            for by in (stray_hz, rng.uniform(0, 0.3) * (rng.random() < 0.25))
        )
        orders = np.arange(1, int(2 / hz) + 1 if is_square else 2)
        duty = rng.choice([0.5, rng.uniform(0.15, 0.5)])
        parts = np.sin(np.pi * duty * orders) / orders
        cycle = np.fft.irfft(np.r_[0, parts], 4096) * 2048
        turns = (hz + strays).cumsum() / STEP_HZ + rng.random()
        wave = cycle[(turns * 4096).astype(int) % 4096] * np.exp(swells)
        if rng.random() < 0.15:  # it comes and goes
            wave *= times_s[on] / between(rng, 60, 400) % 1 < rng.uniform(0.25, 0.6)
        if not is_square and rng.random() < in_sensors:  # it is only in what some areas read
            shape = rng.normal(size=len(sensed)) ** rng.choice([1, 3])
            heard = abs(parts) * abs(shape).max()
            sensed[:, on] += np.outer(shape, wave * size * swing * 1.4 / heard.max())
        else:
            gains = [abs(_response(hour, 2 * np.pi * hz * n) @ force).max() for n in orders]
            heard = abs(parts) * gains * (hz * orders > 0.09)
            wave *= size * swing * 1.4 / heard.max()
            loads[:, on] += np.outer(force.astype(np.float32), wave.astype(np.float32))
        hour.tones += [(hz * n, *span_s) for n in orders[size * heard > HEARD * heard.max()]]


def _readings(hour: Hour, loads: Singles, pct: Floats) -> Singles:
    """[area, step]: the mean frequency in each step, if the modes have those dampings."""
    plant, count = hour.plant, pct.shape[1]
    poles = np.repeat(plant.poles[None], count, 0)
    poles[:, : plant.modes] = poles_of(hour.course.hz, pct).T
    turns = np.exp(poles / STEP_HZ - 2e-4 * (abs(poles) < 0.01)).astype(np.complex64)
    inputs, small = plant.inputs / STEP_HZ, plant.poles[:, None] / STEP_HZ
    if plant.direct is not None:  # a load is then held through a step, and is no impulse
        inputs = inputs * np.expm1(small) / small
    # [step of a held pole, held pole, state], so that all held poles advance together.
    pushes = np.ascontiguousarray(inputs.T, np.complex64).view(np.float32)
    ordered = np.ascontiguousarray(loads.reshape(-1, count, HELD).T).reshape(-1, len(loads))
    states = (ordered @ pushes).view(np.complex64).reshape(HELD, count, -1)
    ends, whole = np.zeros_like(turns), turns**HELD
    for drive in states:
        ends = ends * turns + drive
    whole[abs(whole) < 1e-9] = 0
    for held in range(1, count):
        ends[held] += ends[held - 1] * whole[held]
    before = np.r_[0 * ends[:1], ends[:-1]]
    for state in states:
        state += before * turns
        before = state
    reads = np.ascontiguousarray(plant.outputs.conj(), np.complex64).view(np.float32)
    seen = (states.view(np.float32).reshape(HELD * count, -1) @ reads.T).reshape(HELD, count, -1)
    readings = np.ascontiguousarray(seen.T).reshape(len(reads), -1)
    if plant.direct is None:
        return np.asarray(readings - (plant.outputs @ inputs / 2).real.astype(np.float32) @ loads)
    readings[:, 1:] -= np.diff(readings) / 2
    readings += plant.direct.astype(np.float32) @ loads
    readings[:, 1:] = np.diff(readings) * np.float32(STEP_HZ / (2 * np.pi))
    return readings
