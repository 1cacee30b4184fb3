"""Severe faults on nonlinear grids, whose ringdowns have harmonics.

Each area is one classical machine. Two to four regions lie in a row, and the power across each line
is the sine of its angle. The true modes are the eigenvalues at rest.
"""

import numpy as np
from numpy.random import Generator
from scipy.linalg import eigh

from bench.learn.ringdowns.machines import Played
from bench.learn.ringdowns.truth import TrueMode, Truth
from swingwatch.arrays import RATE_HZ, STEP_S, Floats
from swingwatch.estimator.model import hz_and_pct

STEPS = 3  # of the simulation, in a sample
SECONDS = 64
MOST_ENERGY = 0.35  # of what would part the regions


class Regions:
    def __init__(self, rng: Generator, areas: int, count: int) -> None:
        self.region = np.sort(np.arange(areas) % count)
        self.mass = rng.uniform(0.6, 1.4, areas)
        self.ties_rad = np.radians(rng.uniform(10, 42, count - 1)) * rng.choice([-1, 1], count - 1)
        self.rest = np.r_[0, self.ties_rad.cumsum()][self.region]
        links, apart = (
            rng.uniform(0.4, 1.6, (areas, areas)),
            abs(self.region[:, None] - self.region),
        )
        links = (links + links.T) * (1 - np.eye(areas)) / 2
        strength = (2 ** rng.uniform(-1, 1, count))[np.minimum.outer(self.region, self.region)]
        inner = links * (apart == 0) * (2 * np.pi * rng.uniform(1.3, 2.2)) ** 2 * count / areas
        across, slowest = links * (apart == 1) * strength, 2 * np.pi * rng.uniform(0.17, 0.55)
        for _ in range(3):
            self.lines = inner + across
            across *= slowest**2 / eigh(self._stiffness(), np.diag(self.mass))[0][1]
        self.lines = inner + across
        squares, shapes = eigh(self._stiffness(), np.diag(self.mass))
        self.rad_s, self.shapes = np.sqrt(squares.clip(0)), shapes
        ratios = np.r_[0, 0.012 * 7 ** rng.uniform(size=count - 1), rng.uniform(0.06, 0.15, areas)]
        rates = np.r_[rng.uniform(0.1, 0.4), (2 * ratios[:areas] * self.rad_s)[1:]]
        self.brakes = shapes * rates @ shapes.T * self.mass
        self.poles = (-rates / 2 + np.sqrt(rates**2 / 4 - squares + 0j))[1:]

    def _stiffness(self) -> Floats:
        weights = self.lines * np.cos(self.rest[:, None] - self.rest)
        return np.asarray(np.diag(weights.sum(1)) - weights)

    def _flows(self, angles: Floats) -> Floats:
        phasors = np.exp(1j * angles)
        return np.asarray((phasors * (self.lines @ phasors).conj()).imag)

    def kick(self, rng: Generator, share: float) -> Floats:
        """Speeds that hold this share of the energy that would part the weakest tie."""
        count, barriers = len(self.ties_rad) + 1, []
        for tie, rad in enumerate(abs(self.ties_rad)):
            most = self.lines[np.ix_(self.region == tie, self.region == tie + 1)].sum()
            barriers.append(most * (2 * np.cos(rad) - (np.pi - 2 * rad) * np.sin(rad)))
        speeds = self.shapes[:, 1:count] @ rng.normal(size=count - 1)
        speeds += rng.uniform(0.03, 0.3) * speeds.std() * rng.normal(size=len(speeds))
        return np.asarray(speeds * np.sqrt(2 * share * min(barriers) / (self.mass @ speeds**2)))

    def run(self, pushes: Floats) -> Floats:
        """[machine, sample] in Hz, from what [sample, machine] adds to the speeds."""
        angles, speeds, step_s = self.rest.copy(), 0 * self.rest, 1 / RATE_HZ / STEPS
        power, found = self._flows(angles), np.empty_like(pushes)
        for sample, push in enumerate(pushes):
            speeds += push
            for _ in range(STEPS):
                angles += speeds * step_s / 2
                pull = (power - self._flows(angles)) / self.mass
                midway = speeds + step_s / 2 * (pull - self.brakes @ speeds)
                speeds += (pull - self.brakes @ midway) * step_s
                angles += speeds * step_s / 2
            found[sample] = speeds / (2 * np.pi)
        return found.T


def play(seed: int) -> Played:
    rng, count = np.random.default_rng([seed, 9]), (2, 3, 2, 3, 4)[seed % 5]
    grid, at_s = Regions(rng, int(rng.choice([10, 12, 16, 20])), count), rng.uniform(24, 26)
    pushes = rng.normal(0, 3e-4 * 6 ** rng.uniform(), (SECONDS * RATE_HZ, len(grid.mass)))
    first = int(at_s * RATE_HZ)
    pushes[first : first + 3] += grid.kick(rng, MOST_ENERGY * 30 ** -(rng.uniform() ** 2)) / 3
    hz = grid.run(pushes)
    hz = hz + 60 + rng.normal(0, 1e-4 * 8 ** rng.uniform(), hz.shape)
    modes = list(map(TrueMode.fixed, *hz_and_pct(grid.poles)))
    # A wide swing is slower than a small one, since its tie is softer on average.
    for number, mode in enumerate(modes[: count - 1]):
        modes[number] = mode._replace(hz_range=(0.95 * mode.hz, mode.hz), is_wide=True)
    truths = dict.fromkeys(range(22, SECONDS + 1, STEP_S), Truth(modes, []))
    return Played(f"{count} regions", list(hz[:, None]), truths)
