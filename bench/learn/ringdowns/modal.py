"""A modal simulator with very wide ranges, which shares no dynamics with the product's.

On most of its grids, power at a few sites drives all modes together. On the others, each mode has
noise and phases of its own, so that the model does not come to rely on a tidy grid.
"""

from collections.abc import Callable
from typing import Any

import numpy as np
from scipy import signal

from bench.learn.ringdowns.truth import TrueMode, Truth
from swingwatch.arrays import RATE_HZ, WINDOW_S, Complexes, Floats
from swingwatch.estimator.model import hz_and_pct, poles_of
from swingwatch.simulator import truth as answerable

WARM_S, LONGEST_S = 20, 96


class Grid:
    """Draws a grid. A story then adds its events, and `samples` and `truth` tell the result."""

    def __init__(self, seed: int, areas: int) -> None:
        self.rng, self.areas = np.random.default_rng([seed, 77]), areas
        self.times_s = np.arange(-WARM_S * RATE_HZ, LONGEST_S * RATE_HZ) / RATE_HZ
        self.onset_s = self.draw(22.5, 24.5) if self.chance(0.7) else self.draw(30, 40)
        self.mhz, self.ambient_mhz = self.spread(7, 150), self.spread(0.12, 1.3)
        self.noise_mhz, self.most_sensors = self.spread(0.08, 2.5), int(self.spread(1, 12))
        self.clutter = 1.0  # scales the slow wander, and the differences among an area's sensors
        self.is_physical = self.chance(0.65)
        self.wide, top_hz = int(self.rng.integers(2, 6)), self.draw(0.8, 1.4)
        while np.diff(hz := np.sort(self.rng.uniform(0.15, top_hz, self.wide))).min() < 0.08:
            pass
        pct = self.spread(3, 12) * np.exp(self.rng.normal(0, self.draw(0.15, 0.7), self.wide))
        local = int(self.rng.integers(10)) * self.chance(0.7)
        hz = np.r_[hz, self.rng.uniform(top_hz * 0.85, 2.3, local)]
        pct = np.r_[pct.clip(0.8, 22), [self.spread(4, 22) for _ in range(local)]]
        self.hz, self.pct = (np.repeat(each[:, None], len(self.times_s), 1) for each in (hz, pct))
        self.main = int(self.rng.integers(self.wide))
        self.shapes = self._shapes(hz)
        self.disturbed_s: list[float] = []
        self.tones: list[tuple[float, float, float]] = []  # Hz, from and until
        self.fall_s = np.inf
        # The modes' states: their free motion, and what merely follows a tone or a loss.
        self.rung, self.forced = np.zeros((2, *self.hz.shape), complex)
        self.imbalance = np.zeros(len(self.times_s))  # in mHz of the common frequency's fall
        self.trend_mhz = np.zeros(len(self.times_s))  # is added to that as it is

    def draw(self, low: float = 0, high: float = 1) -> float:
        return float(self.rng.uniform(low, high))

    def spread(self, low: float, high: float) -> float:
        return float(low * (high / low) ** self.draw())

    def chance(self, share: float) -> bool:
        return self.draw() < share

    def either_way(self, size: float) -> float:
        return size if self.chance(0.5) else -size

    def ramp(self, from_s: float, for_s: float, first: float = 0, last: float = 1) -> Floats:
        return np.interp(self.times_s, (from_s, from_s + for_s), (first, last))

    def blow(self, at_s: float, mhz: float, step_share: float = 0.3) -> Complexes:
        """A fault, or else a lasting loss of power. It gives a step that rings as much."""
        is_step = self.chance(step_share)
        for_s = np.inf if is_step else self.spread(0.04, 0.6)
        power = ((self.times_s >= at_s) & (self.times_s < at_s + for_s)).astype(float)
        site = self.site()
        if not self.is_physical:
            sizes = self.rng.uniform(0.3, 1, len(site)) * np.sign(site.real)
            site = sizes * np.exp(1j * self.rng.normal(0, self.spread(0.05, 3), len(site)))
        states = self._respond(site[:, None] * power)
        scale = mhz / self._size(states[:, self.times_s < at_s + 5])
        if is_step:
            self.step(scale * site, power)
        else:
            self.rung += scale * states
        share = self.draw(1, 6) if is_step else self.draw(0, 2) * RATE_HZ / power.sum()
        self.imbalance += power * mhz * share * (self.is_physical or self.chance(0.5))
        self.disturbed_s.append(at_s if is_step else at_s + for_s)
        return scale * site * (1 if is_step else min(for_s * 3, 1))

    def step(self, pushes: Complexes, power: Floats) -> None:
        shift = pushes[:, None] * power * 1j / (2 * np.pi * self.hz)
        self.rung += self._respond(pushes[:, None] * power) - shift
        self.forced += shift

    def force(self, hz: float, mhz: float, level: Floats) -> None:
        """A tone, which may wander and have harmonics. Some never pass through the modes."""
        wander_hz = self.spread(2e-5, 5e-3) * np.sin(self.times_s / self.draw(2, 9))
        phase = 2 * np.pi * np.cumsum(hz + wander_hz) / RATE_HZ + self.draw(0, 7)
        orders = [(1,), (1,), (1,), (1,), (1, 3, 5), (1, 2, 3)][self.rng.integers(6)]
        wave = level * sum(np.sin(order * phase) / order for order in orders)
        if self.is_physical or self.chance(0.4):
            states = self._respond(self.site()[:, None] * wave)
        else:
            states = (self.site() * np.exp(1j * self.rng.normal(0, 0.7, len(self.hz))))[:, None]
            states = states * signal.hilbert(wave)
        states *= mhz / self._size(states)
        self.forced += states * (level > 0.02)
        self.rung += states * (level <= 0.02)
        first_s, last_s = self.times_s[level > 0.02][[0, -1]].tolist()
        self.tones += [(order * hz, first_s, last_s) for order in orders]
        self.disturbed_s += [first_s, last_s]

    def near_hz(self, least_hz: float = 0, most_hz: float = 0.02) -> float:
        return max(
            float(self.hz[self.main, 0]) + self.either_way(self.draw(least_hz, most_hz)), 0.1
        )

    def any_hz(self) -> float:
        return self.draw(0.12, 1.9) if self.chance(0.5) else self.near_hz(0.04, 0.22)

    def samples(self) -> list[Floats]:
        """By area, [sensor, sample] in Hz, from time 0. Call it once, and before `truth`."""
        states, common = self._with_load_noise()
        if self.chance(0.3 * self.clutter):  # a large swing is not quite a sine
            states = states + self.draw(0, 0.03) * states**2 / max(np.abs(states).max(), 1)
        noise_mhz, most = self.noise_mhz, self.most_sensors
        smoothing, has_plants = np.hanning(self.rng.choice([3, 3, 5, 7, 9])), self.chance(0.6)
        has_plants &= self.clutter == 1
        areas = []
        for shape in self.shapes:
            sensors = int(self.rng.integers((most + 1) // 2, most + 1))
            strays = self.rng.normal(0, self.clutter * self.draw(0.01, 0.1), (sensors, len(shape)))
            values = ((shape + strays * (0.3 + abs(shape))) @ states).real + common
            values += self._ringing(-5, self.ambient_mhz * self.draw(0, 0.3))
            if has_plants and self.chance(0.7):
                pole = complex(poles_of(*np.array([self.draw(1.1, 2.4), self.draw(5, 20)])))
                kicks = self.rng.normal(0, 0.08) * np.diff(self.imbalance, prepend=0)
                plant = self._ringing(pole, 0.3 * self.ambient_mhz, kicks.clip(-self.mhz, self.mhz))
                values += self.rng.normal(0.5, 0.5, (sensors, 1)) * plant
            values = signal.lfilter(smoothing / smoothing.sum(), [1], values)[:, WARM_S * RATE_HZ :]
            noise = self.rng.uniform(0.6, 1.6, (sensors, 1)) * self.rng.normal(size=values.shape)
            areas.append(60 + (values + noise_mhz * noise) / 1000)
        return areas

    def truth(self, end_s: int) -> Truth:
        """By the rules of `simulator/truth.py`."""
        start_s = end_s - WINDOW_S
        calm_s = max([start_s, *(at_s for at_s in self.disturbed_s if at_s < end_s)])
        last = (end_s + WARM_S) * RATE_HZ
        free = slice(min(int((calm_s + WARM_S) * RATE_HZ), last - 1), last)
        whole = slice(last - WINDOW_S * RATE_HZ, last)
        begun = [(hz, until_s) for hz, from_s, until_s in self.tones if from_s < end_s]
        sounding_hz = np.array([hz for hz, until_s in begun if until_s > calm_s + 0.1])
        modes = []
        for k, power in enumerate(self._power[:, free]):
            pole = np.average(poles_of(self.hz[k, free], self.pct[k, free]), weights=power)
            mode = TrueMode.fixed(*map(float, hz_and_pct(np.asarray(pole))))
            mode = mode._replace(hz_range=_range(self.hz[k, whole]), is_wide=k < self.wide)
            if end_s - calm_s < answerable.FREE_S:
                mode = mode._replace(pct_range=_range(self.pct[k, whole]))
            bound_pct = 100 * np.sqrt(self._density[k] / (2 * power.sum() / RATE_HZ)) / abs(pole)
            seen = self._seen[:, k] * np.sqrt(power.mean() / 2) > answerable.SEEN_OVER_AMBIENT
            is_answerable = (
                mode.is_wide
                and end_s - calm_s >= max(answerable.FREE_S, answerable.FREE_CYCLES / mode.hz)
                and bound_pct <= answerable.MAX_BOUND_PCT
                and seen.sum() > 3 * (self.areas // 10)  # a tenth of them will lie
                and (abs(sounding_hz - mode.hz) > answerable.TONE_CLEARANCE_HZ).all()
            )
            if k == self.main and end_s > self.fall_s + 1:
                mode = mode._replace(fallen_pct=self.pct[k, -1], fall_age_s=end_s - self.fall_s)
            modes.append(mode._replace(is_answerable=bool(is_answerable)))
        return Truth(modes, [hz for hz, until_s in begun if until_s > start_s])

    def _shapes(self, hz: Floats) -> Complexes:
        """[area, mode]. In some grids all stations lie on one side of the slowest mode."""
        rng, places = self.rng, self.rng.uniform(size=(self.areas, 2))
        twist, shapes = self.spread(0.005, 0.4), []
        for k, own_hz in enumerate(hz):
            turns = places @ rng.normal(0, 1.5 + 4 * own_hz, (2, 3)) + rng.uniform(0, 7, 3)
            shape = np.cos(turns) @ [1, 0.4, 1j * twist] + rng.normal(0, 0.08, self.areas)
            shape += 2 * (k == 0 and self.chance(0.1))
            if k >= self.wide or self.chance(0.15):
                reach = self.draw(0.08, 0.3) if k >= self.wide else self.draw(0.3, 0.6)
                shape *= np.exp(-((places - rng.uniform(size=2)) ** 2).sum(1) / reach**2) + 0.03
            shapes.append(shape / np.abs(shape).max())
        return np.array(shapes).T

    def site(self) -> Complexes:
        """How power at one place drives each mode. Mostly it is where the main mode swings."""
        weights = np.abs(self.shapes[:, self.main]) ** (2 * self.chance(0.7))
        shape = self.shapes[self.rng.choice(self.areas, p=weights / weights.sum())]
        strays = self.rng.normal(0, np.where(np.arange(len(shape)) < self.wide, 0.2, 0.1))
        return np.asarray(shape + strays)

    def _respond(self, inputs: Complexes) -> Complexes:
        """[mode, sample] to the same, while the poles may move."""
        poles = poles_of(self.hz, self.pct)
        fading = np.exp(np.cumsum(poles, axis=1) / RATE_HZ)
        pushes = inputs * poles / (1j * poles.imag) / RATE_HZ
        return np.asarray(fading * np.cumsum(pushes / fading, axis=1))

    def _size(self, states: Complexes) -> float:
        """The largest rms over the areas."""
        return float(np.sqrt(((self.shapes @ states[:, ::3]).real ** 2).mean(0).max()))

    def _ringing(self, pole: complex, rms: float, pushes: Floats | float = 0.0) -> Floats:
        noise = self.rng.normal(0, rms * np.sqrt(-2 * pole.real / RATE_HZ), len(self.times_s))
        return np.asarray(signal.lfilter([1], [1, -np.exp(pole / RATE_HZ)], noise + pushes).real)

    def _with_load_noise(self) -> tuple[Complexes, Floats]:
        """The modes' states, and the whole grid's common frequency."""
        rng, times_s, wide = self.rng, self.times_s, self.wide
        sources = rng.choice(self.areas, int(self.spread(3, 30)))
        loads = rng.normal(size=(len(sources), len(times_s))) * np.sqrt(RATE_HZ)
        loads *= np.exp(self.draw(0, 0.4) * np.sin(times_s / self.draw(3, 12) + self.draw(0, 7)))
        memory = np.exp(-1 / RATE_HZ / self.spread(0.02, 5 if self.is_physical else 0.05))
        loads = signal.lfilter([1 - memory], [1, -memory], loads)
        strays = rng.normal(0, 0.15 if self.is_physical else 2, (len(self.hz), len(sources)))
        mixing = strays + self.shapes[sources].T
        noise = self._respond(mixing @ loads)
        calm = noise[:, (times_s > -WARM_S / 2) & (times_s < 20)]
        scale = self.ambient_mhz / np.sqrt(((self.shapes @ calm).real ** 2).mean())
        colour = (1 - memory) / (1 - memory * np.exp(-2j * np.pi * self.hz[:, 0] / RATE_HZ))
        self._density = (abs(scale * mixing) ** 2).sum(1) * abs(colour) ** 2
        levels = scale * np.sqrt(((self.shapes[:, :wide] @ calm[:wide]).real ** 2).mean(1))
        levels = np.hypot(levels, 0.4 * self.noise_mhz / np.sqrt(self.most_sensors))  # in the band
        self._seen = abs(self.shapes) / levels[:, None]
        self._power = np.abs(scale * noise + self.rung) ** 2
        governors = poles_of(*np.array([self.draw(0.02, 0.06), self.draw(35, 85)]))
        lag = np.exp(governors / RATE_HZ)
        swell = np.poly([lag, np.conj(lag)]).real
        common = signal.lfilter([1 - abs(lag)], [1, -lag], -self.imbalance).real
        wander = signal.lfilter([1], swell, rng.normal(size=len(times_s)))
        common += wander * self.clutter * self.spread(0.3, 15) / wander.std()
        common += self._ringing(-0.2, self.draw(0, 2) * self.ambient_mhz)
        return scale * noise + self.rung + self.forced, common + self.trend_mhz


class TidyGrid(Grid):
    """As people make test signals: a few modes of real shape, and little but sensor noise."""

    def __init__(self, seed: int, areas: int) -> None:
        super().__init__(seed, areas)
        self.ambient_mhz, self.noise_mhz = self.spread(0.002, 0.4), self.spread(0.01, 1.5)
        self.clutter, self.wide = self.chance(0.3) * self.draw(), min(self.wide, seed % 4 + 1)
        self.main %= self.wide
        kept = self.hz, self.pct, self.rung, self.forced
        self.hz, self.pct, self.rung, self.forced = (each[: self.wide] for each in kept)
        self.shapes = self.shapes[:, : self.wide].real.astype(complex)
        if self.chance(0.2):  # all areas are nearly alike
            self.shapes = 1 + self.draw() ** 2 * self.shapes

    def samples(self) -> list[Floats]:
        self.imbalance *= self.chance(0.5)
        return super().samples()


def _range(values: Floats) -> tuple[float, float]:
    return float(values.min()), float(values.max())


def _plain(grid: Grid) -> None:
    grid.blow(grid.onset_s, grid.mhz)


def _pair(grid: Grid) -> None:
    grid.hz[(grid.main + 1) % grid.wide] = grid.near_hz(*[grid.spread(0.02, 0.12)] * 2)
    if grid.chance(0.4):
        grid.pct[grid.main] = grid.draw(0.7, 4)
    _plain(grid)


def _second(grid: Grid) -> None:
    _plain(grid)
    grid.onset_s += grid.draw(2, 15)
    grid.blow(grid.onset_s, grid.mhz * grid.spread(0.05, 1.5))


def _reclosing(grid: Grid) -> None:
    """Faults a second or two apart."""
    for _ in range(grid.rng.integers(2, 5)):
        grid.blow(grid.onset_s, grid.mhz * grid.spread(0.3, 1), 0.1)
        grid.onset_s += grid.draw(0.4, 3)


def _burst(grid: Grid) -> None:
    _plain(grid)
    at_s, hz = grid.onset_s + grid.draw(1, 13), (grid.near_hz, grid.any_hz)[grid.chance(0.25)]()
    level = grid.ramp(at_s, 0.01) - grid.ramp(at_s + grid.draw(1.5, 9), 0.01)
    grid.force(hz, grid.mhz * grid.spread(0.08, 0.8), level)


def _fall(grid: Grid) -> None:
    grid.fall_s = grid.onset_s + grid.draw(2, 18)
    ends_pct = grid.draw(4.5, 12), grid.draw(-1, 3)
    grid.pct[grid.main] = grid.ramp(grid.fall_s, grid.draw(0.01, 1), *ends_pct)
    grid.disturbed_s.append(grid.fall_s)
    _plain(grid)


def _drift(grid: Grid) -> None:
    """Of the damping, or of the frequency."""
    if grid.chance(0.6):
        ends_pct = grid.draw(1, 10), grid.draw(1, 10)
        grid.pct[grid.main] = grid.ramp(grid.onset_s - grid.draw(0, 10), 40, *ends_pct)
    else:
        slide = grid.ramp(grid.onset_s + grid.draw(0, 6), grid.draw(8, 25))
        grid.hz[grid.main] += slide * grid.either_way(grid.draw(0.01, 0.06))
    _plain(grid)


def _undamped(grid: Grid) -> None:
    pct = grid.draw(-1.5, 1.5) if grid.chance(0.5) else grid.draw(-0.3, 1)
    pct = max(pct, -1 / grid.hz[grid.main, 0])
    grid.pct[grid.main] = grid.ramp(grid.onset_s, 0.01, max(grid.pct[grid.main, 0], 3), pct)
    grid.disturbed_s.append(grid.onset_s)
    _plain(grid)


def _shedding(grid: Grid) -> None:
    """A large loss, governors with a rate limit, and load that is shed in up to three stages."""
    site = grid.blow(grid.onset_s, grid.mhz, step_share=0.85)
    loss, at_s = grid.ramp(grid.onset_s, 0.01), grid.onset_s
    stages = int(grid.rng.choice([0, 1, 1, 1, 1, 2, 3]))
    for _ in range(stages):
        at_s += grid.draw(1.5, 12) / stages
        done = grid.ramp(at_s, for_s := grid.spread(0.2, 6))
        shed = grid.draw(0.15, 0.9) / stages * done**2 * (3 - 2 * done)
        loss -= shed
        if grid.chance(0.6):  # mostly it rings the modes again, too gently to show as an onset
            elsewhere = grid.site()
            other = np.asarray(elsewhere * np.linalg.norm(site) / np.linalg.norm(elsewhere))
            grid.step(-(site if grid.chance(0.3) else other * grid.spread(0.2, 1.5)), shed)
            grid.disturbed_s.append(at_s + for_s)
    mhz_s, gain, lag_s = grid.spread(4, 400), grid.spread(0.1, 1), grid.spread(4, 20)
    limit, relief = mhz_s * grid.spread(0.03, 3), grid.draw(0.02, 0.2)
    off_mhz = answer = 0.0
    for n, lost in enumerate((mhz_s * loss).tolist()):
        answer += min(max((-gain * off_mhz - answer) / lag_s, -limit), limit) / RATE_HZ
        off_mhz += (answer - lost - relief * off_mhz) / RATE_HZ
        grid.trend_mhz[n] = off_mhz
    grid.onset_s = (grid.onset_s + at_s) / 2


def _stages(grid: Grid) -> None:
    """A loss, and smaller steps of power within seconds, which its ringing hides."""
    site, at_s = grid.blow(grid.onset_s, grid.mhz, step_share=1), grid.onset_s
    fall_mhz = grid.imbalance[-1]
    for _ in range(grid.rng.integers(1, 4)):
        at_s += grid.draw(0.7, 5)
        for_s, elsewhere = grid.spread(0.02, 1), grid.site()
        shed = grid.draw(0.15, 0.5) * grid.ramp(at_s, for_s)
        other = np.asarray(elsewhere * np.linalg.norm(site) / np.linalg.norm(elsewhere))
        grid.step(-(site if grid.chance(0.4) else other), shed)
        grid.imbalance -= fall_mhz * shed
        grid.disturbed_s.append(at_s + for_s)
    grid.onset_s = (grid.onset_s + at_s) / 2


def _with_tone(grid: Grid, hz: float) -> None:
    if grid.chance(0.2):  # the recording opens just before the fault
        grid.onset_s = grid.draw(4, 20)
    level = 1 + grid.draw(0, 0.7) * grid.chance(0.25) * np.sin(grid.times_s / grid.draw(3, 9))
    if grid.chance(0.3):
        level *= grid.ramp(grid.onset_s + grid.draw(-15, 8) * grid.chance(0.6), 0.01)
    _plain(grid)
    grid.force(hz, grid.mhz * grid.spread(0.05, 0.8), level)


def _tone_fades(grid: Grid) -> None:
    """Never exponentially, since that would give the very samples of a mode."""
    since = (grid.times_s - grid.onset_s).clip(0) / grid.draw(8, 35)
    level = (1 - since).clip(0) if grid.chance(0.5) else np.exp(-(since**2))
    _plain(grid)
    grid.force(grid.any_hz(), grid.mhz * grid.spread(0.2, 1), level * (since > 0))


def _tone_stops(grid: Grid) -> None:
    level = grid.ramp(grid.onset_s + grid.draw(-12, 8), grid.spread(0.01, 2), 1, 0)
    if grid.chance(0.75):
        _plain(grid)
    hz = grid.near_hz() if grid.chance(0.5) else grid.any_hz()
    grid.force(hz, grid.mhz * grid.spread(0.1, 1), level)


def _tone_alone(grid: Grid) -> None:
    level = 1 + grid.draw(0, 0.9) * grid.chance(0.4) * np.sin(grid.times_s / grid.draw(2, 9))
    level *= grid.ramp(grid.onset_s - 10, grid.spread(0.1, 30))
    grid.force(grid.near_hz() if grid.chance(0.5) else grid.any_hz(), min(grid.mhz, 40), level)


def _tone_swells(grid: Grid) -> None:
    """For half of the time it reads as a decay."""
    turns = grid.times_s / grid.draw(12, 60) + grid.draw()
    level = 1 + grid.draw(0.4, 0.95) * np.sin(2 * np.pi * turns)
    grid.force(grid.any_hz(), grid.spread(5, 40), level)
    if grid.chance(0.5):
        _plain(grid)


STORIES: dict[str, tuple[int, Callable[[Grid], Any]]] = {  # each with its weight
    "plain": (4, _plain),
    "pair": (3, _pair),
    "second": (2, _second),
    "reclosing": (2, _reclosing),
    "burst": (1, _burst),
    "fall": (2, _fall),
    "drift": (1, _drift),
    "undamped": (2, _undamped),
    "shedding": (1, _shedding),
    "tone": (3, lambda grid: _with_tone(grid, grid.any_hz())),
    "tone on a mode": (1, lambda grid: _with_tone(grid, grid.near_hz(0, 0.04))),
    "tone fades": (1, _tone_fades),
    "tone stops": (1, _tone_stops),
    "tone alone": (1, _tone_alone),
    "tone swells": (0, _tone_swells),  # these two have generators of their own
    "stages": (0, _stages),
}
TURNS = [name for name, (weight, _) in STORIES.items() for _ in range(weight)]


def make(seed: int, areas: int, kind: type[Grid], story: str | None) -> tuple[str, Grid]:
    story, grid = story or TURNS[seed % len(TURNS)], kind(seed, areas)
    STORIES[story][1](grid)
    return story, grid
