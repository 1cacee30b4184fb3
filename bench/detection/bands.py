"""One area's frequency, voltage, MW and Mvar at a stream's own rate, on an ordinary day."""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from scipy.signal import butter, lfilter, resample_poly, sosfiltfilt

from bench.detection.signals import SENSORS, SHAPES, ambient_mhz
from swingwatch.arrays import LEAD_S, RATE_HZ, STEP_S, WINDOW_S, Floats, Readings, Terminals
from swingwatch.estimator.area.monitor import Monitor
from swingwatch.estimator.model import LocalFit
from swingwatch.estimator.tuning import detection as tuning
from swingwatch.phasor.frequency import in_absolute_hz
from swingwatch.phasor.power import believable_terminals
from swingwatch.signals.swing import FAST_ABOVE_HZ

LEAST = {
    "mhz": tuning.LEAST_AMBIENT_MHZ,
    "voltage_pct": tuning.LEAST_AMBIENT_VOLTAGE_PCT,
    "mw": tuning.LEAST_AMBIENT_MW,
    "mvar": tuning.LEAST_AMBIENT_MW,
}
NAMES = tuple(f"PMU {n}" for n in range(SENSORS))
SWITCHING_EVERY_S = 120


@dataclass
class Day:
    """Each quantity is [sensor, sample], as a deviation in the unit that its name gives."""

    rate: int
    signals: dict[str, Floats]

    @classmethod
    def draw(cls, seconds: int, rate: int, rng: np.random.Generator, switching: bool) -> "Day":
        """Sensors have noise, and the images of harmonics. Loads move the voltage and the power."""
        time_s = np.arange(seconds * rate) / rate
        grid = resample_poly(ambient_mhz(seconds, rng, noise_mhz=0), rate, RATE_HZ, axis=1)

        def sensed(noise: float, hum: float) -> Floats:
            hums_hz = rng.uniform(6, 120, (3, 1, 1)) + 0.003 * np.sin(time_s / 40) / (1 + time_s)
            sizes = hum * rng.random((3, SENSORS, 1))
            # One that folds into the modes' band is a small tone there, as `bench mains` has them.
            sizes *= abs((hums_hz[..., :1] + rate / 2) % rate - rate / 2) > 6
            hums = (sizes * np.sin(2 * np.pi * hums_hz * time_s)).sum(0)
            return np.asarray(hums + noise * rng.uniform(0.3, 1) * rng.normal(size=grid.shape))

        def wander(rms: float) -> Floats:
            own = lfilter([1], [1, -np.exp(-1 / (20 * rate))], rng.normal(size=grid.shape))
            return np.asarray(own * rms * rng.uniform(0.3, 1) / np.sqrt(10 * rate))

        volts = wander(0.15) + 0.01 * grid
        if switching:
            volts += _switching(time_s, rate, rng)
        signals = {
            "mhz": grid + sensed(2, 2),
            "voltage_pct": volts + sensed(0.03, 0.05),
            "mw": wander(2) + 0.5 * np.gradient(grid, axis=1) * rate / 3 + sensed(0.4, 0.8),
            "mvar": wander(2) + 20 * volts + sensed(0.4, 0.8),
        }
        return cls(rate, signals)

    def level(self, quantity: str, hz: float) -> float:
        """The rms amplitude near that frequency, or the detector's least ambient level."""
        edges_hz = hz / 2**0.5, min(hz * 2**0.5, 0.49 * self.rate)
        band = butter(2, edges_hz, "band", fs=self.rate, output="sos")
        least = LEAST[quantity] * max(tuning.WANDER_HZ / hz, 1)
        if quantity == "mhz" and hz > FAST_ABOVE_HZ:
            least = tuning.LEAST_FAST_AMBIENT_MHZ
        return max(float(2**0.5 * sosfiltfilt(band, self.signals[quantity]).std(1).max()), least)

    def add(
        self, quantity: str, size: float, hz: float, from_s: float, shape: str = "steady"
    ) -> None:
        """At the first sensor."""
        own = self.signals[quantity][0, round(from_s * self.rate) :]
        # The shapes count their time in samples at RATE_HZ.
        time_s, rng = np.arange(len(own)) / RATE_HZ, np.random.default_rng(round(1000 * from_s))
        own += size * SHAPES[shape](time_s, hz * RATE_HZ / self.rate, rng)

    def window(self, end: int) -> tuple[Floats, Terminals, Readings]:
        first = (end - WINDOW_S - LEAD_S) * self.rate
        mhz, pct, mw, mvar = (
            np.pad(
                own[:, max(first, 0) : end * self.rate],
                ((0, 0), (max(-first, 0), 0)),
                constant_values=np.nan,
            )
            for own in self.signals.values()
        )
        hz, kv, mw, mvar = 60 + mhz / 1000, 132.8 * (1 + pct / 100), 300 + mw, 40 + mvar
        turning = np.broadcast_to(np.arange(hz.shape[1]) * 1e-3, hz.shape)
        power = believable_terminals(np.array([mw, mvar, kv, turning]), self.rate)
        readings = Readings(self.rate, NAMES, NAMES, hz, None, kv, mw, mvar)
        return in_absolute_hz(hz, None, self.rate), Terminals(NAMES, *power), readings

    def watch(self, first_end: int = WINDOW_S) -> Iterator[tuple[int, LocalFit]]:
        monitor = Monitor()
        for end in range(first_end, self.signals["mhz"].shape[1] // self.rate + 1, STEP_S):
            samples, terminals, readings = self.window(end)
            if fit := monitor.observe(end, samples, terminals, readings=[readings]):
                yield end, fit


def _switching(time_s: Floats, rate: int, rng: np.random.Generator) -> Floats:
    """In percent: runs of tap changes, capacitors that ring as they close, and faults' dips."""
    pct, at_s = np.zeros(len(time_s)), rng.uniform(0, SWITCHING_EVERY_S)
    while at_s < time_s[-1]:
        since_s, sign = time_s - at_s, -np.sign(pct[-1]) or 1
        match rng.choice(["taps", "capacitor", "fault"]):
            case "taps":
                count = np.ceil(since_s / rng.uniform(2, 10)).clip(0, rng.integers(1, 6))
                pct += sign * rng.choice([0.3, 0.625, 1.25]) * count
            case "capacitor":
                ring = np.exp(-since_s.clip(0) / 0.1) * np.cos(rng.uniform(30, 150) * since_s)
                pct += sign * rng.uniform(0.5, 3) * (since_s > 0) * (1 - 0.5 * ring)
            case _:
                recovery = 0.1 * np.exp(-since_s.clip(0) / rng.uniform(0.2, 2))
                pct -= rng.uniform(3, 40) * (since_s > 0) * np.where(since_s < 0.1, 1, recovery)
        at_s += rng.exponential(SWITCHING_EVERY_S)
    spread = max(rate // 20, 1)  # by the PMU's filter
    return np.asarray(lfilter(np.ones(spread) / spread, [1], pct))
