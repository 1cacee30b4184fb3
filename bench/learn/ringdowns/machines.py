"""Grids of one machine in each area, whose modes are the eigenvalues of the whole system.

The grid is that of `bench/unseen`, whose ringdowns were studied and then joined the training.
"""

from typing import NamedTuple

import numpy as np
from numpy.random import Generator

from bench.learn.ringdowns.truth import TrueMode, Truth
from bench.unseen import inputs
from bench.unseen.grid import RATE, SENSORS, SETTLE_S, Grid, band, measured_hz
from swingwatch.arrays import STEP_S, WINDOW_S, Floats
from swingwatch.simulator import truth as answerable

STORIES = ("fault", "trip", "shedding", "overlap", "close", "tone", "square", "tone stops", "steps")
LONGEST_BLOW_S = 0.3
WATCHED_S = 32  # after the last disturbance


class Played(NamedTuple):
    story: str
    rows: list[Floats]  # by area, [sensor, sample] from time 0
    truths: dict[int, Truth]  # by the windows' ends


def _blows(rng: Generator, story: str, t: Floats, at_s: float) -> tuple[list[Floats], list[float]]:
    """Powers, each for another area, and the times at which the blows end."""
    count = int(rng.integers(2, 5)) if story in ("shedding", "overlap", "steps") else 1
    times_s = (at_s + np.r_[0, rng.uniform(0.7, 4, count - 1).cumsum()]).tolist()
    if story not in ("trip", "shedding", "steps"):
        lengths_s = rng.uniform(0.05, 0.25, count).tolist()
        pulses = [inputs.pulse(t, *each) for each in zip(times_s, lengths_s, strict=True)]
        return pulses, np.add(times_s, lengths_s).tolist()
    lengths_s = (0.03 * 10 ** rng.uniform(size=count)).tolist()
    steps = [inputs.ramp(t, *each) for each in zip(times_s, lengths_s, strict=True)]
    if story == "shedding":
        steps = [rng.uniform(0.1, 0.4, count - 1) @ np.array(steps[1:]) - steps[0]]
    return steps, np.add(times_s, lengths_s).tolist()


def play(seed: int) -> Played:
    rng, story = np.random.default_rng([seed, 6]), STORIES[seed % len(STORIES)]
    grid = Grid(rng, int(rng.choice([10, 12, 16, 20])), story == "close")
    has_tone = story in ("tone", "square", "tone stops")
    onset_s = SETTLE_S + rng.uniform(24, 26) + 14 * has_tone
    t = inputs.times(int(onset_s) + 13 + WATCHED_S)
    loads = grid.random_loads(rng, len(t) // RATE, 0.1 * 6 ** rng.uniform())
    blows, ends_s = _blows(rng, story, t, onset_s)
    mhz, power = 10 * 7 ** rng.uniform(), np.zeros_like(loads)
    for number, blow in enumerate(blows):
        own_mhz = mhz * (rng.uniform(0.15, 1.2) if number else 1) * rng.choice([-1, 1])
        power += inputs.sized(grid, blow, int(rng.integers(grid.areas)), own_mhz, grid.areas // 3)
    ringing = grid.run(power, 0 * loads)[..., 0]
    tones_hz, until_s = [], onset_s + rng.uniform(-4, 2) if story == "tone stops" else np.inf
    if has_tone:
        hz, form = rng.uniform(0.15, 1.2), "square" if story == "square" else "sine"
        wave = inputs.tone(rng, t, hz, form) * (t >= rng.choice([0, onset_s - 22])) * (t < until_s)
        area = int(rng.integers(grid.areas))
        power += inputs.sized(grid, wave, area, rng.uniform(0.7, 8), grid.areas // 5, hz)
        tones_hz = [order * hz for order in range(1, 4 if form == "square" else 2)]
        ends_s += [until_s] * (story == "tone stops")
    speeds = grid.speeds_mhz(grid.run(power, loads))
    ambient_mhz, modes = band(speeds[..., 1], 0.12, 2.5).std(0), grid.modes(grid.ratios)
    samples = measured_hz(rng, speeds.sum(2)[SETTLE_S * RATE :], 0.1 * 10 ** rng.uniform())
    # A lost plant also shifts each mode's resting point, which the differences leave out.
    powers = abs(np.diff(ringing @ modes.weights.T, axis=0) / np.expm1(modes.poles / RATE)) ** 2
    density = abs(modes.weights[:, 3 * grid.areas :]) ** 2 @ grid.load_noise**2 / RATE

    def truth(end_s: int) -> Truth:
        begun_s = (min(each, end_s - 0.1) for each in ends_s if each < end_s + LONGEST_BLOW_S)
        calm_s = max([end_s - WINDOW_S, *begun_s])
        energy = powers[int(calm_s * RATE) : end_s * RATE].sum(0) / RATE + 1e-30
        bound_pct = 100 * np.sqrt(density / (2 * energy)) / abs(modes.poles)
        rms_mhz = np.sqrt(2 * energy / (end_s - calm_s)) * abs(modes.shapes) * 1000 / (2 * np.pi)
        seen = (rms_mhz >= answerable.SEEN_OVER_AMBIENT * ambient_mhz[:, None]).sum(0)
        sounding_hz = tones_hz * (end_s - WINDOW_S < until_s)
        can = (bound_pct <= answerable.MAX_BOUND_PCT) & (seen > 3 * (grid.areas // 10))
        can &= end_s - calm_s >= np.maximum(answerable.FREE_S, answerable.FREE_CYCLES / modes.hz)
        can &= (abs(modes.hz[:, None] - sounding_hz) > answerable.TONE_CLEARANCE_HZ).all(1)
        fixed = list(map(TrueMode.fixed, modes.hz, modes.damping_pct))
        for k in range(grid.slow):
            fixed[k] = fixed[k]._replace(is_wide=True, is_answerable=bool(can[k]))
        return Truth(fixed, sounding_hz)

    first_s = WINDOW_S if has_tone else int(onset_s - SETTLE_S) // STEP_S * STEP_S - STEP_S
    last_s = min(int(max(ends_s)) + WATCHED_S, int(t[-1])) - SETTLE_S
    truths = {end_s: truth(SETTLE_S + end_s) for end_s in range(first_s, last_s, STEP_S)}
    return Played(story, list(samples.reshape(grid.areas, SENSORS, -1)), truths)
