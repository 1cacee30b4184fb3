"""What was true in a window, from the simulator's own states and never from an estimate."""

from dataclasses import dataclass

import numpy as np

from swingwatch.arrays import RATE_HZ, WINDOW_S, Complexes, Flags, Floats
from swingwatch.simulator.dynamics import Dynamics, first_sample, gather
from swingwatch.simulator.events import Cycle, Events
from swingwatch.simulator.grid import BAND_HZ, Grid, damping_pct, frequency_hz

# A mode is answerable when all of these hold.
FREE_S = 12.0
FREE_CYCLES = 3.0
MAX_BOUND_PCT = 0.2
SEEN_OVER_AMBIENT = 3.0
TONE_CLEARANCE_HZ = 0.1

QUIET_AFTER_S = 300.0


@dataclass(frozen=True)
class TrueMode:
    index: int  # from 0, by rising frequency
    frequency_hz: float
    damping_pct: float


@dataclass(frozen=True)
class WindowMode(TrueMode):
    """An inter-area mode over the undisturbed end of a window."""

    damping_range_pct: tuple[float, float]  # over the whole window
    amplitude_mhz: float  # rms over the areas and the undisturbed span
    bound_pct: float  # Cramér-Rao deviation of its damping
    seen_by: int  # honest, reachable areas
    answerable: bool


@dataclass(frozen=True)
class TrueTone:
    frequency_hz: float
    area: int
    harmonic: bool
    steady: bool  # it lasts the whole window


@dataclass(frozen=True)
class WindowTruth:
    free_s: float  # how long the window's end has been free of disturbance
    disturbed_s: float | None  # when the last disturbance in it ended
    modes: list[WindowMode]
    tones: list[TrueTone]
    other_poles: Complexes  # local and control modes
    quiet: bool  # nothing but load noise moves the grid


def window_truth(
    grid: Grid, events: Events, dynamics: Dynamics, end_s: float, witnesses: Flags, budget: int
) -> WindowTruth:
    """`witnesses` marks the honest, reachable areas."""
    start_s, last = end_s - WINDOW_S, first_sample(end_s)
    calm_s = events.calm_since_s(start_s, end_s)
    free_s, first = end_s - calm_s, min(first_sample(calm_s), last - 1)
    every_pole = events.seen_poles(np.arange(first_sample(start_s), last) / RATE_HZ)
    history = every_pole[: grid.modes]
    power = np.abs(_ringing(grid, events, dynamics, first, last)) ** 2
    poles = (history[:, first - last :] * power).sum(1) / power.sum(1)
    density = dynamics.noise_density * grid.noise_gain[: grid.modes]
    bounds_pct = 100 * np.sqrt(density / (2 * power.sum(1) / RATE_HZ)) / np.abs(poles)
    rms_hz = np.abs(grid.shapes[:, : grid.modes]) * np.sqrt(power.mean(1) / 2)
    seen_by = (rms_hz >= SEEN_OVER_AMBIENT * _ambient_hz(grid, dynamics)[:, None])[witnesses].sum(0)
    tones = _tones(events, start_s, end_s)
    sounding_hz = [tone.frequency_hz for tone in _tones(events, calm_s + 1 / RATE_HZ, end_s)]
    modes = [
        WindowMode(
            index=index,
            frequency_hz=float(hz),
            damping_pct=float(damping_pct(poles)[index]),
            damping_range_pct=(float(past_pct.min()), float(past_pct.max())),
            amplitude_mhz=float(1000 * np.sqrt(np.mean(rms_hz[:, index] ** 2))),
            bound_pct=float(bounds_pct[index]),
            seen_by=int(seen_by[index]),
            answerable=bool(
                free_s >= max(FREE_S, FREE_CYCLES / hz)
                and bounds_pct[index] <= MAX_BOUND_PCT
                and seen_by[index] > 2 * budget
                and all(abs(tone_hz - hz) > TONE_CLEARANCE_HZ for tone_hz in sounding_hz)
            ),
        )
        for index, (hz, past_pct) in enumerate(
            zip(frequency_hz(poles), damping_pct(history), strict=True)
        )
    ]
    others = np.concatenate([every_pole[grid.modes :, -1], grid.local_poles])
    disturbed_s = calm_s if calm_s > start_s else None
    quiet = not events.injections(start_s - QUIET_AFTER_S, end_s) and every_pole.real.max() < 0
    return WindowTruth(free_s, disturbed_s, modes, tones, others, bool(quiet))


def _ringing(grid: Grid, events: Events, dynamics: Dynamics, first: int, last: int) -> Complexes:
    """Inter-area states [mode, time], less the part that merely follows a tone or a trip."""
    times_s = np.arange(first, last) / RATE_HZ
    states: Complexes = gather(dynamics.states, first, last)[: grid.modes]
    poles = events.poles(times_s)[: grid.modes, None]
    for injection in events.injections(times_s[0], last / RATE_HZ):
        drive = grid.inputs[: grid.modes] @ injection.force[: grid.coupled] / RATE_HZ
        if isinstance(injection, Cycle):  # it is its own mode's motion, and a tone to the others
            drive *= np.arange(grid.modes) != injection.mode
        lag = -np.expm1((poles - injection.rates[:, None] + 1e-9) / RATE_HZ)
        states = states - drive[:, None] * (injection.terms(times_s) / lag).sum(1)
    return states


def _ambient_hz(grid: Grid, dynamics: Dynamics) -> Floats:
    """Each area's rms speed from load noise, in the band of the inter-area modes."""
    hz = frequency_hz(grid.poles)
    top_hz = max(BAND_HZ[1], hz[grid.modes - 1])
    variance = grid.ambient_variance[:, (hz >= BAND_HZ[0]) & (hz <= top_hz)].sum(1)
    level: Floats = np.sqrt(dynamics.noise_density * variance)
    return level


def _tones(events: Events, start_s: float, end_s: float) -> list[TrueTone]:
    return [
        TrueTone(
            float(hz), source.area, order > 0, source.start_s <= start_s and source.end_s >= end_s
        )
        for source in events.injections(start_s, end_s)
        for order, hz in enumerate(source.tones_hz)
    ]
