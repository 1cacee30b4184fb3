"""A modal grid simulator whose truth is known at every sample.

Each mode is a complex state z with dz/dt = p(t) z + g u(t), where u is power: load noise, blows
and forcing. An area's frequency is the sum of Re(shape * z) over the modes. Sizes are in mHz, as
peak amplitudes in the loudest area. Times are in seconds, and damping is in percent.
"""

from __future__ import annotations

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage, signal

Real = NDArray[np.float64]
Complex = NDArray[np.complex128]
Areas = NDArray[np.int64]
Curve = float | Real  # a constant, or a value for each sample

RATE = 30
NOMINAL_HZ = 60.0
SENSOR_NOISE_MHZ = 0.7
LOCAL_NOISE_MHZ = 0.1  # an area's own load, which no other area sees
MODE_NOISE_MHZ = 0.45  # rms of a 6% mode in its loudest area; three make about 0.5 in a typical one
BANDS_HZ = ((0.20, 0.28), (0.40, 0.52), (0.68, 0.85))
FAULT_SAMPLES = 3
RECOVERY_S = 60.0  # how fast reserves make up for a trip


@dataclass(eq=False)
class Mode:
    """One pole pair. Its frequency and damping may be set to curves."""

    hz: Curve
    damping_pct: Curve
    shape: Complex  # by area, at most 1 in size
    share: float = 1.0  # how hard a blow rings it
    start_mhz: float = 0.0  # its swing at the first sample
    common: bool = False  # a governor's response: it follows a lasting imbalance
    forged: bool = False  # it is only in the forgers' waveforms, and no part of the truth
    load: Curve = 1.0  # load noise, as a multiple of the usual

    @property
    def mean_hz(self) -> float:
        return float(np.mean(self.hz))


@dataclass(eq=False)
class Blow:
    """A short circuit, or a trip if the common frequency falls."""

    at_s: float
    mhz: float
    site: int
    fall_mhz: float


@dataclass(eq=False)
class Tone:
    """A forcing. With a shape it is added as it is, and otherwise the grid responds to it."""

    hz: Curve
    mhz: float
    wave: Real
    level: Real
    source: int
    shape: Complex | None


@dataclass(frozen=True)
class Swing:
    """The truth about one oscillation, sample by sample. A forced one has no damping."""

    hz: Real
    damping_pct: Real
    mhz: Real  # its envelope in the loudest honest area
    forced: bool
    noise: float = 0.0  # the intensity of the load noise that drives it, in mHz^2/s


@dataclass(frozen=True)
class Truth:
    swings: list[Swing]
    blows_s: list[float]
    suspects: frozenset[int]  # areas that lie or are in trouble, and may fairly be excluded
    seconds: int


@dataclass(eq=False)
class World:
    """A healthy grid of three inter-area modes, for a test to spoil."""

    rng: np.random.Generator
    areas: int
    seconds: int
    take: int = 0  # which of a story's recordings this is
    takes: int = 1
    modes: list[Mode] = field(default_factory=list)
    blows: list[Blow] = field(default_factory=list)
    tones: list[Tone] = field(default_factory=list)
    spoilers: list[Callable[[Real], None]] = field(default_factory=list)  # edit [sensor, sample]
    forgers: set[int] = field(default_factory=set)
    troubled: set[int] = field(default_factory=set)

    def __post_init__(self) -> None:
        self.t: Real = np.arange(self.seconds * RATE, dtype=float) / RATE
        self.place = self.rng.uniform(size=(self.areas, 2))
        self.offset_mhz = np.full(self.areas, self.draw(-15, 15))
        self.slow, self.main, self.fast = (
            self.add_mode(self.draw(*band), self.draw(6, 10), self.smooth_shape(order), share)
            for band, order, share in zip(
                BANDS_HZ, (1, 2, 3), (self.draw(0.4, 0.7), 1.0, self.draw(0.3, 0.6)), strict=True
            )
        )
        self.governor = self._add_governor(np.arange(self.areas))

    # Draws and curves

    def draw(self, low: float, high: float) -> float:
        return float(self.rng.uniform(low, high))

    def spread(self, low: float, high: float) -> float:
        """A draw from this take's own part of the range, so that the takes cover all of it."""
        return low + (high - low) * (self.take + self.draw(0, 1)) / self.takes

    def sign(self) -> float:
        return float(self.rng.choice((-1.0, 1.0)))

    def times(self, every_s: float, first_s: float = 12.0) -> list[float]:
        """Moments about `every_s` apart, each with 20 s or more of the recording after it."""
        starts = np.arange(first_s, self.seconds - 24, every_s)
        return [float(start) + self.draw(0, 4) for start in starts]

    def ramp(self, first: float, last: float, at_s: float, over_s: float = 0.0) -> Real:
        return np.interp(self.t, (at_s, at_s + over_s + 1e-6), (first, last))

    # Places and shapes

    def smooth_shape(self, order: float = 1.0) -> Complex:
        """A nearly standing wave across the map, with about `order` nodal lines."""
        along, across = (self._axis() for _ in range(2))
        standing = np.cos(np.pi * (order * along + self.draw(-0.1, 0.1)))
        shape = (standing + 0.15j * (2 * across - 1)) * (1 - 0.3 * across)
        return np.asarray(shape / np.abs(shape).max())

    def shape_on(self, areas: Areas, leak: float = 0.0) -> Complex:
        """These areas swing together, and the others against them by about `leak`."""
        shape = -leak * np.abs(self.smooth_shape()).astype(complex)
        phases = self.rng.normal(0, 0.1, len(areas))
        shape[areas] = np.linspace(1, 0.6, len(areas)) * np.exp(1j * phases)
        return np.asarray(shape)

    def site(self, mode: Mode | None = None) -> int:
        """A random area in which a mode, by default the main one, is strong."""
        size = np.abs((mode or self.main).shape)
        return int(self.rng.choice(np.flatnonzero(size > 0.6 * size.max())))

    # What a test can do

    def add_mode(self, hz: Curve, damping_pct: Curve, shape: Complex, share: float = 1.0) -> Mode:
        self.modes.append(Mode(hz, damping_pct, shape, share))
        return self.modes[-1]

    def blow(self, at_s: float, mhz: float, site: int | None = None, fall_mhz: float = 0) -> Blow:
        """Rings each mode by about `mhz` times its share. The site decides the signs."""
        self.blows.append(Blow(at_s, mhz, self.site() if site is None else site, fall_mhz))
        return self.blows[-1]

    def force(
        self,
        hz: Curve,
        mhz: float,
        level: Curve = 1.0,
        waveform: Callable[[Real], Real] = np.sin,
        shape: Complex | None = None,
    ) -> None:
        """One plant forces the grid with `level * waveform(phase)`, up to a swing of `mhz`."""
        phase = 2 * np.pi * (np.cumsum(self._full(hz)) / RATE + self.draw(0, 1))
        levels, source = self._full(level), self.site()
        self.tones.append(Tone(hz, mhz, levels * waveform(phase), levels, source, shape))
        self.troubled.add(source)

    # Running it

    def record(self, path: Path) -> Truth:
        """Writes the NPZ recording, and returns what really happened."""
        honest = np.array([area not in self.forgers for area in range(self.areas)])
        area_of_sensor = np.repeat(np.arange(self.areas), self.rng.integers(2, 5, self.areas))
        states = self._respond(self.modes, [self._power(mode) for mode in self.modes], True)
        shapes = np.array([mode.shape for mode in self.modes]).T
        swings = [
            Swing(
                self._full(mode.hz),
                self._full(mode.damping_pct),
                np.abs(state) * np.abs(mode.shape[honest]).max(),
                forced=False,
                noise=_noise_intensity(mode),
            )
            for mode, state in zip(self.modes, states, strict=True)
            if not mode.forged
        ]
        by_area = self.offset_mhz[:, None] + self._local_noise()
        for tone in self.tones:
            response, envelope = self._forced_response(tone)
            by_area += response
            swings.append(Swing(self._full(tone.hz), self._full(0.0), envelope, forced=True))

        # An area's sensors stand at different buses, so each sees its own blend of the modes.
        blends = shapes[area_of_sensor]
        blends *= 1 + self.rng.normal(0, 0.05, blends.shape) * [not m.common for m in self.modes]
        mhz = by_area[area_of_sensor] + blends.real @ states.real - blends.imag @ states.imag
        noise = SENSOR_NOISE_MHZ * self.rng.uniform(0.8, 1.2, (len(mhz), 1))
        samples = NOMINAL_HZ + (mhz + noise * self.rng.normal(size=mhz.shape)) / 1000
        for spoil in self.spoilers:
            spoil(samples)
        np.savez(path, freq_hz=samples, area_of_sensor=area_of_sensor, rate=RATE)
        blows_s = sorted(blow.at_s for blow in self.blows)
        return Truth(swings, blows_s, frozenset(self.forgers | self.troubled), self.seconds)

    def _axis(self) -> Real:
        angle = self.draw(0, 2 * np.pi)
        distance = self.place @ (np.cos(angle), np.sin(angle))
        return np.asarray((distance - distance.min()) / np.ptp(distance))

    def _full(self, curve: Curve) -> Real:
        return np.asarray(curve + np.zeros(self.t.size))

    def _add_governor(self, areas: Areas) -> Mode:
        shape = np.zeros(self.areas, complex)
        shape[areas] = 1
        self.modes.append(Mode(self.draw(0.025, 0.04), self.draw(55, 75), shape, 0.25, common=True))
        return self.modes[-1]

    def _poles(self, mode: Mode) -> Complex:
        ratio = self._full(mode.damping_pct) / 100
        return np.asarray(2 * np.pi * self._full(mode.hz) * (1j - ratio / np.sqrt(1 - ratio**2)))

    def _power(self, mode: Mode) -> Complex:
        """The load noise and blows that drive a mode, in mHz/s."""
        noise = self.rng.normal(size=self.t.size) * np.sqrt(_noise_intensity(mode) * RATE)
        power = np.asarray(noise * mode.load, complex)
        for blow in self.blows:
            first = round(blow.at_s * RATE)
            sign = 1.0 if mode.common else np.copysign(1, mode.shape[blow.site].real)
            size = blow.mhz * mode.share * (1 if mode is self.main else self.draw(0.8, 1))
            if not blow.fall_mhz:
                power[first : first + FAULT_SAMPLES] += sign * size * RATE / FAULT_SAMPLES
            elif not mode.common:
                # About its new rest, a step rings a mode as a pulse does, a quarter cycle later.
                power[first] += 1j * sign * size * RATE
            elif mode.shape[blow.site]:
                lost = blow.fall_mhz / (-1 / self._poles(mode)[first]).real
                power[first:] -= lost * np.exp((blow.at_s - self.t[first:]) / RECOVERY_S)
        return power

    def _respond(self, modes: Sequence[Mode], powers: Sequence[Complex], free: bool) -> Complex:
        """The modes' states as [mode, sample], exact for power that is held over each sample."""
        poles = np.array([self._poles(mode) for mode in modes]).T
        # A swing's speed has a zero at the origin: steady power moves angles, not frequency.
        gains = np.where([mode.common for mode in modes], 1, poles / (1j * poles.imag))
        steps = np.exp(poles / RATE)
        pushes = gains * (steps - 1) / poles * np.array(powers).T
        state = np.zeros(len(modes), complex)
        if free:
            sizes = np.array([mode.start_mhz or MODE_NOISE_MHZ for mode in modes])
            state = sizes * np.exp(2j * np.pi * self.rng.uniform(size=len(modes)))
        states = np.empty_like(pushes)
        for sample, (step, push) in enumerate(zip(steps, pushes, strict=True)):
            states[sample] = state
            state = step * state + push
        return np.ascontiguousarray(states.T)

    def _forced_response(self, tone: Tone) -> tuple[Real, Real]:
        """A tone's swing as [area, sample], and its envelope in the loudest area while it is on."""
        if tone.shape is None:
            plant = Mode(self.draw(1.5, 1.9), 15.0, self.shape_on(np.array([tone.source])))
            modes = [*(mode for mode in self.modes if not mode.forged), plant]
            weights = [0.5 if m.common else 3 if m is plant else 1 for m in modes]
            powers = [
                weight * mode.shape[tone.source].real * tone.wave
                for mode, weight in zip(modes, weights, strict=True)
            ]
            shapes = np.array([mode.shape for mode in modes]).T
            response = (shapes @ self._respond(modes, powers, False)).real
        else:
            response = np.outer(tone.shape, signal.hilbert(tone.wave)).real
        loudest = response[response.std(axis=1).argmax()]
        period = int(np.ceil(RATE / np.min(tone.hz)))
        envelope = ndimage.maximum_filter1d(np.abs(loudest), period) * (tone.level > 0)
        scale = tone.mhz / np.percentile(envelope[tone.level > 0], 90)
        return response * scale, envelope * scale

    def _local_noise(self) -> Real:
        white = self.rng.normal(size=(self.areas, self.t.size))
        noise = signal.lfilter([1], [1, -0.85], white)
        return np.asarray(LOCAL_NOISE_MHZ * noise / noise.std())


def _noise_intensity(mode: Mode) -> float:
    """Load noise does not change with damping, so a mode swings more as its damping falls."""
    hz = 0.45 if mode.common else mode.mean_hz
    return float(MODE_NOISE_MHZ**2 * 4 * 0.06 * 2 * np.pi * hz)
