"""A seeded grid of 10 to 20 machines, one an area, and the truth about its swings.

It is simulated mode by mode: the complex amplitude `w` of a mode obeys `w' = pole * w + input`.
Every `size` is a multiple of the noticeable size, in the area where it is second largest.
"""

from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.ndimage import uniform_filter1d
from scipy.signal import lfilter
from scipy.sparse.csgraph import minimum_spanning_tree, shortest_path

from swingwatch.arrays import RATE_HZ
from swingwatch.signals.swing import WELL_DAMPED_PCT

Array = NDArray[Any]
SECONDS = 290
MHZ, MW, VOLTAGE_PCT = range(3)  # the quantities
NOTICEABLE = np.array([5.0, 10.0, 0.25])
OFF_PCT = 99.0  # the damping of a tone while it is off


class Swing(NamedTuple):
    """Each array has a value for each second."""

    hz: Array
    damping_pct: Array
    amplitudes: Array  # [signal, second]


class Case(NamedTuple):
    values: Array  # [signal, sample], in mHz from 60 Hz, MW, or percent of the voltage
    quantity: Array
    area: Array
    swings: list[Swing]


class Grid:
    """A family's function adds its events to one of these. `finish` then gives the case."""

    def __init__(self, rng: np.random.Generator, has_voltage: bool) -> None:
        self.rng, self.between = rng, rng.uniform
        self.areas = int(rng.integers(10, 21 if rng.random() < 0.3 else 14))
        self.t = np.arange(SECONDS * RATE_HZ) / RATE_HZ
        self.start = self.between(125, 165)  # when the main event begins
        self.end = self.start + self.between(60, 100)  # when the operator removes a danger
        self.decimals = 5  # of the frequency in Hz
        self._network()
        self._signals(rng.random() < 0.5, has_voltage)
        self.loads = np.zeros((self.areas, len(self.t)))  # MW into each area, apart from the noise
        self.pushes = np.zeros((self.areas - 1, len(self.t)), complex)  # added to each mode
        self.direct = np.zeros((len(self.rows), len(self.t)))  # added to each signal
        self.lost = np.zeros(self.direct.shape, bool)
        self.changed: dict[
            int, tuple[Array, float | None]
        ] = {}  # a damping, and where it saturates
        self.swings: list[Swing] = []

    def log_between(self, low: float, high: float) -> float:
        return float(np.exp(self.between(np.log(low), np.log(high))))

    def _network(self) -> None:
        rng, n = self.rng, self.areas
        places = rng.random((n, 2)) * [self.between(1, 3), 1]
        distance = np.linalg.norm(places[:, None] - places, axis=2)
        joined = minimum_spanning_tree(distance).toarray() > 0
        for a in rng.choice(n, n // 3, replace=False):
            joined[a, np.argsort(distance[a])[rng.integers(2, 4)]] = True
        joined = np.triu(joined | joined.T)
        self.lines, self.hops = np.argwhere(joined), shortest_path(joined, directed=False)
        self.inertia = 110 * rng.lognormal(0, 0.5, n)  # MW s^2 / rad
        stiffness = rng.lognormal(0, 0.4, len(self.lines))
        self.incidence = np.eye(n)[self.lines[:, 0]] - np.eye(n)[self.lines[:, 1]]
        laplacian, root = self.incidence.T * stiffness @ self.incidence, np.sqrt(self.inertia)
        squares, vectors = np.linalg.eigh(laplacian / root / root[:, None])
        hz = np.sqrt(squares[1:]) / 2 / np.pi
        speed = min(self.log_between(0.14, 0.5) / hz[0], 2.8 / hz[-1])
        self.hz, self.stiffness = hz * speed, stiffness * speed**2  # stiffness in MW / rad
        self.shapes = vectors[:, 1:] / root[:, None]  # [area, mode]
        self.damping_pct = self.between(5.5, 15, n - 1)
        self.governors = _poles(self.between(20, 80), self.log_between(0.015, 0.06))

    def _signals(self, has_power: bool, has_voltage: bool) -> None:
        n = self.areas
        quantity, area, rows = [MHZ] * n, list(range(n)), list(self.shapes * 1000 / 2 / np.pi)
        if has_power:  # one circuit of each tie is metered, at both of its ends
            share = self.between(0.15, 0.6, len(self.lines))
            flows = (share * self.stiffness)[:, None] * (self.incidence @ self.shapes)
            quantity += [MW] * self.lines.size
            area += self.lines.ravel().tolist()
            rows += [sign * flow for flow in flows for sign in (1, -1)]
        if has_voltage:
            quantity += [VOLTAGE_PCT] * n
            area += range(n)
            rows += [row * 2 * np.pi * self.hz * self.between(-0.01, 0.01) for row in rows[:n]]
        self.quantity, self.area, self.rows = np.array(quantity), np.array(area), np.array(rows)
        # A signal's amplitude for a modal amplitude of 1. Frequency follows speed, the rest angle.
        self.gain = self.rows / np.where(self.quantity[:, None] == MHZ, 1, 2 * np.pi * self.hz)

    @property
    def poles(self) -> Array:
        return _poles(self.damping_pct, self.hz)

    def _modal(self, loads: Array, shapes: Array) -> Array:
        """Each mode's healthy answer to these loads, less its static part."""
        steps = shapes.T @ np.diff(loads, axis=1, prepend=loads[:, :1])
        return np.array([_ring(s / p, p) for s, p in zip(steps, self.poles, strict=True)])

    def _outputs(self, w: Array, loads: Array, shapes: Array) -> Array:
        poles, is_frequency = self.poles[:, None], self.quantity == MHZ
        values = self.rows @ (w.imag / poles.imag + shapes.T @ loads / abs(poles) ** 2)
        values[is_frequency] = self.rows[is_frequency] @ ((poles * w).imag / poles.imag)
        # The common frequency follows the total imbalance, through inertia and governors.
        common = _ring(loads.sum(axis=0) / RATE_HZ, self.governors) / self.inertia.sum()
        values[is_frequency] += (common.real + 0.3 * common.imag) * 1000 / 2 / np.pi
        return np.asarray(values)

    def _size(self, amplitudes: Array) -> Array:
        ratios = (abs(amplitudes).T / NOTICEABLE[self.quantity]).T
        by_area = [ratios[self.area == a].max(axis=0) for a in range(self.areas)]
        return np.asarray(np.sort(by_area, axis=0)[-2])

    def shared_mode(self, below_hz: float = 2.3) -> int:
        """A mode that two areas or more see well. Slow ones are likelier."""
        seen = np.sort(abs(self.shapes), axis=0)
        weight = (seen[-2] > 0.35 * seen[-1]) * (self.hz < below_hz) / self.hz
        weight[list(self.changed)] = 0
        weight[0] += 1e-9
        return int(self.rng.choice(len(weight), p=weight / weight.sum()))

    def unit(self, mode: int) -> float:
        """The modal amplitude at which a mode is just noticeable."""
        return float(1 / self._size(self.gain[:, mode]))

    def area_in(self, mode: int) -> int:
        weight = self.shapes[:, mode] ** 2
        return int(self.rng.choice(self.areas, p=weight / weight.sum()))

    def any_area(self) -> int:
        return int(self.rng.integers(self.areas))

    def ramp(self, at: float, seconds: float) -> Array:
        return np.asarray(np.clip((self.t - at) / seconds, 0, 1))

    def wander(self, seconds: float, *shape: int) -> Array:
        """Noise of unit size, with this time constant."""
        keep, lead = np.exp(-1 / RATE_HZ / seconds), 60 * RATE_HZ
        noise = self.rng.standard_normal((*shape, len(self.t) + lead))
        return np.asarray(lfilter([np.sqrt(1 - keep**2)], [1, -keep], noise)[..., lead:])

    def _record(self, hz: Array | float, damping_pct: Array, amplitudes: Array) -> None:
        """An amplitude is the mean of the last three cycles or 4 s, as an area measures it."""
        span = round(RATE_HZ * max(3 / float(np.median(hz)), 4))
        means = uniform_filter1d(abs(amplitudes), span, origin=(span - 1) // 2)
        each = hz + 0 * self.t, damping_pct, means
        self.swings.append(Swing(*(own[..., ::RATE_HZ] for own in each)))

    def fault(self, at: float, size: float, mode: int | None = None) -> None:
        """A fault of about 0.1 s. The line that clears it shifts some power."""
        a = self.any_area() if mode is None else self.area_in(mode)
        seconds = self.between(0.07, 0.17)
        rings = [abs(self.shapes[a, k]) * seconds / self.unit(k) for k in range(self.areas - 1)]
        mw = size / (max(rings) if mode is None else max(rings[mode], max(rings) / 4))
        shift = mw * self.between(-0.15, 0.15) * (self.t >= at + seconds)
        self.loads[a] += mw * ((self.t >= at) & (self.t < at + seconds)) + shift
        self.loads[np.argsort(self.hops[a])[1]] -= shift
        self.jolt(a, at, self.between(0, 12) * size * (self.rng.random() < 0.7))

    def kick(self, at: float, size: float, mode: int) -> None:
        """Rings one mode alone."""
        turn = np.exp(1j * self.between(0, 7))
        self.pushes[mode, min(int(at * RATE_HZ), len(self.t) - 1)] += size * self.unit(mode) * turn

    def jolt(self, a: int, at: float, mhz: float) -> None:
        """A jump of the angle, which a PMU shows as a spike of frequency."""
        if (i := int(at * RATE_HZ)) + 3 < len(self.t):
            self.direct[: self.areas, i : i + 3] += (
                np.outer(0.4 ** self.hops[a], [0.5, 1, 0.4]) * mhz
            )

    def switched_on(self, rise_s: float, fall_s: float | None = None) -> Array:
        return self.ramp(self.start, rise_s) - self.ramp(self.end, fall_s or rise_s)

    def tone(
        self,
        hz: Array | float,
        size: float,
        on: Array | None = None,
        harmonics: Mapping[int, float] | None = None,
    ) -> None:
        """A periodic load. `on` scales it at each sample, and `harmonics` maps order to weight.

        It rings the modes at their healthy damping, even if another event has changed that.
        """
        centre = float(np.median(hz))
        on = self.switched_on(self.between(0.1, 3)) if on is None else on
        nearest = int(np.argmin(abs(self.hz - centre)))
        a = self.area_in(nearest) if self.rng.random() < 0.7 else self.any_area()
        phase = 2 * np.pi * np.cumsum(hz + 0 * self.t) / RATE_HZ + self.between(0, 7)
        shapes, scale = self.shapes[a : a + 1], 0.0
        for order, weight in {1: 1, **(harmonics or {})}.items():
            if order * np.max(hz) > 0.4 * RATE_HZ:
                continue
            drives = [(weight * on * wave(order * phase))[None] for wave in (np.cos, np.sin)]
            real, imaginary = (self._outputs(self._modal(d, shapes), d, shapes) for d in drives)
            envelope = (real + 1j * imaginary) * np.exp(-1j * order * phase)
            sizes = self._size(envelope[:, ::RATE_HZ])[on[::RATE_HZ] > 0.5 * on.max()]
            scale = scale or size / np.percentile(sizes, 80)
            self.direct += scale * real
            self._record(order * hz, np.where(on > 0.01, 0, OFF_PCT), scale * envelope)

    def local_swing(
        self, hz: Array | float, envelope: Array, damping_pct: Array, weights: Sequence[float]
    ) -> None:
        """A swing that no mode carries. `weights` gives its strength in each quantity."""
        reach = self.between(0.35, 0.9) ** self.hops[self.any_area()][self.area]
        gain = reach * self.between(0.6, 1, len(reach)) * np.array(weights)[self.quantity]
        amplitudes = np.outer(gain / self._size(gain), envelope)
        phase = 2 * np.pi * np.cumsum(hz + 0 * self.t) / RATE_HZ
        self.direct += amplitudes * np.cos(phase + self.between(0, 7, (len(gain), 1)))
        self._record(hz, np.where(envelope > 0.01, damping_pct, OFF_PCT), amplitudes)

    def finish(self) -> Case:
        rng, n, poles = self.rng, self.areas, self.poles
        noise = self.wander(self.log_between(0.1, 8), n) * np.sqrt(self.inertia)[:, None]
        ambient = self._outputs(self._modal(noise, self.shapes), 0 * noise, self.shapes)
        rms_mhz = self.log_between(0.15, 1.3)
        loads = self.loads + noise * rms_mhz / np.median(ambient[:n].std(axis=1))
        inputs = self.shapes.T @ np.diff(loads, axis=1, prepend=loads[:, :1]) / poles[:, None]
        inputs += self.pushes
        w = np.array([_ring(row, pole) for row, pole in zip(inputs, poles, strict=True)])
        for mode, (damping_pct, limit) in self.changed.items():
            w[mode], true_pct = self._saturating(mode, inputs[mode], damping_pct, limit)
            self._record(self.hz[mode], true_pct, np.outer(self.gain[:, mode], abs(w[mode])))
        weak = np.flatnonzero(self.damping_pct < WELL_DAMPED_PCT).tolist()
        for mode in set(weak) - set(self.changed):
            sizes = np.outer(self.gain[:, mode], abs(w[mode]))
            self._record(self.hz[mode], self.damping_pct[mode] + 0 * self.t, sizes)
        values = self._outputs(w, loads, self.shapes) + self.direct
        smooth = round(self.between(3, 10) * RATE_HZ)
        values[:n] += uniform_filter1d(self.wander(40), smooth) * self.log_between(1, 25)
        sensor_noise = np.array([self.log_between(0.1, 1.5), self.between(0.1, 0.5), 0.01])
        scatter = sensor_noise[self.quantity] * rng.lognormal(0, 0.3, len(values))
        values += scatter[:, None] * rng.standard_normal(values.shape)
        values[:n] = values[:n].round(self.decimals - 3)
        values[self.lost] = np.nan
        return Case(values, self.quantity, self.area, self.swings)

    def _saturating(
        self, mode: int, inputs: Array, damping_pct: Array, limit: float | None
    ) -> tuple[Array, Array]:
        """The damping rises with the square of the amplitude, and is 0 at the limit."""
        bend = 0 if limit is None else max(-damping_pct.min(), 0) / (limit * self.unit(mode)) ** 2
        turns = np.exp(_poles(damping_pct, self.hz[mode]) / RATE_HZ).tolist()
        squeeze = float(2 * np.pi * self.hz[mode] * bend / 100 / RATE_HZ)
        w, history = 0j, []
        for turn, push in zip(turns, inputs.tolist(), strict=True):
            w = w * turn / (1 + squeeze * abs(w) ** 2) + push
            history.append(w)
        return np.array(history), damping_pct + bend * np.abs(history) ** 2


def _poles(damping_pct: Array | float, hz: Array | float) -> Array:
    ratio = np.asarray(damping_pct) / 100
    return np.asarray(2 * np.pi * hz * (1j - ratio / np.sqrt(1 - ratio**2)))


def _ring(inputs: Array, pole: Array) -> Array:
    return np.asarray(lfilter([1], [1, -np.exp(pole / RATE_HZ)], inputs))
