"""One area's sensors on an ordinary day, and swings to lay over them. Sizes are in mHz."""

from collections.abc import Callable, Iterator

import numpy as np
from scipy.signal import butter, lfilter, sosfiltfilt

from swingwatch.arrays import LEAD_S, RATE_HZ, STEP_S, WINDOW_S, Floats
from swingwatch.estimator.area.monitor import Monitor
from swingwatch.estimator.model import LocalFit
from swingwatch.estimator.tuning.detection import LEAST_AMBIENT_MHZ, WANDER_HZ

SENSORS = 3
Shape = Callable[[Floats, float, np.random.Generator], Floats]


def rung_by_noise_mhz(seconds: int, hz: float, pct: float, rng: np.random.Generator) -> Floats:
    """A mode of that damping under load noise, with an rms of 1."""
    step = np.exp(2 * np.pi * hz * (1j - pct / 100) / RATE_HZ)
    mode = lfilter([1], [1, -step], rng.normal(size=seconds * RATE_HZ)).real
    return np.asarray(mode / mode.std())


def ambient_mhz(
    seconds: int, rng: np.random.Generator, loudness: float = 1.0, noise_mhz: float | None = None
) -> Floats:
    """A wandering frequency, three modes of 3 to 12% under load noise, and sensor noise."""
    count = seconds * RATE_HZ
    wander = lfilter([1], [1, -np.exp(-1 / (30 * RATE_HZ))], rng.normal(size=count)) * 0.15
    grid = np.tile(wander, (SENSORS, 1))
    for low_hz, high_hz in ((0.2, 0.3), (0.35, 0.55), (0.6, 1.0)):
        mode = rung_by_noise_mhz(seconds, rng.uniform(low_hz, high_hz), rng.uniform(3, 12), rng)
        grid += rng.uniform(0.2, 0.6) * rng.normal(1, 0.1, (SENSORS, 1)) * mode
    noise_mhz = rng.uniform(0.3, 2) if noise_mhz is None else noise_mhz
    return np.asarray(loudness * (grid + noise_mhz * rng.normal(size=grid.shape)))


def level_mhz(ambient: Floats, hz: float) -> float:
    """The ambient's rms amplitude within half an octave each way, or the detector's least."""
    band = butter(2, (hz / 2**0.5, hz * 2**0.5), "band", fs=RATE_HZ, output="sos")
    return max(
        float(np.sqrt(2) * sosfiltfilt(band, ambient).std(1).max()),
        LEAST_AMBIENT_MHZ * max(WANDER_HZ / hz, 1),
    )


def _wander(time_s: Floats, over_s: float, rng: np.random.Generator) -> Floats:
    knots_s = np.arange(0, time_s[-1] + 2 * over_s, over_s)
    return np.interp(time_s, knots_s, rng.uniform(-1, 1, len(knots_s)))


def _phase(time_s: Floats, hz: float | Floats) -> Floats:
    return np.asarray(2 * np.pi * np.cumsum(hz + 0 * time_s) / RATE_HZ)


# Each starts at full size, which is 1 or more.
SHAPES: dict[str, Shape] = {
    "steady": lambda t, hz, _: np.sin(_phase(t, hz)),
    "growing": lambda t, hz, _: np.sin(_phase(t, hz)) * np.exp(np.minimum(0.02 * _phase(t, hz), 3)),
    "square": lambda t, hz, _: np.sign(np.sin(_phase(t, hz))),
    "noisy": lambda t, hz, rng: np.sin(_phase(t, hz)) * (1.3 + 0.3 * _wander(t, 1 / hz, rng)),
    "wandering": lambda t, hz, rng: np.sin(_phase(t, hz * (1 + 0.04 * _wander(t, 3 / hz, rng)))),
    "beating": lambda t, hz, _: np.sin(_phase(t, hz)) * 1.5 * np.cos(_phase(t, hz / 40)),
}


def watch(
    mhz: Floats, monitor: Monitor, first_end: int = WINDOW_S
) -> Iterator[tuple[int, LocalFit]]:
    padded = np.pad(60 + mhz / 1000, ((0, 0), (LEAD_S * RATE_HZ, 0)), constant_values=np.nan)
    for end in range(first_end, mhz.shape[1] // RATE_HZ + 1, STEP_S):
        samples = padded[:, (end - WINDOW_S) * RATE_HZ : (end + LEAD_S) * RATE_HZ]
        if fit := monitor.observe(end, samples, None):
            yield end, fit
