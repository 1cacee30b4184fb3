"""The families of cases. Each is a function that adds its events to a grid.

A danger begins at the grid's `start`, and is removed at its `end`.
"""

from collections.abc import Callable

import numpy as np
from scipy.ndimage import uniform_filter1d

from bench.learn.swings.grid import NOTICEABLE, SECONDS, Array, Case, Grid
from swingwatch.arrays import RATE_HZ

Family = Callable[[Grid], object]


def _fallen(g: Grid, mode: int, to_pct: float, seconds: float) -> Array:
    """A damping that falls over so many seconds, and that the operator restores."""
    healthy = g.damping_pct[mode]
    down = healthy + (to_pct - healthy) * g.ramp(g.start, seconds)
    return np.asarray(down + (max(healthy, 10) - down) * g.ramp(g.end, 3))


def _destabilise(g: Grid, mode: int, seconds: float, limit: float) -> None:
    pct = max(-100 * g.log_between(0.025, 0.25) / (2 * np.pi * g.hz[mode]), -6)
    g.changed[mode] = _fallen(g, mode, pct, seconds), limit


def _size(g: Grid) -> float:
    return g.log_between(1, 16) if g.rng.random() < 0.8 else g.log_between(0.4, 50)


def _any_hz(g: Grid) -> float:
    if g.rng.random() < 0.5:
        return float(g.hz[g.shared_mode()] * g.between(0.9, 1.1))
    return g.log_between(0.1, 5.2)


def unstable_suddenly(g: Grid) -> None:
    _destabilise(g, mode := g.shared_mode(), 0.2, g.log_between(8, 80))
    if g.rng.random() < 0.7:
        (g.fault if g.rng.random() < 0.7 else g.kick)(g.start, g.log_between(0.5, 8), mode)


def unstable_slowly(g: Grid) -> None:
    g.start -= 0.7 * (seconds := g.between(30, 90))
    _destabilise(g, g.shared_mode(), seconds, g.log_between(8, 50))


def loud_then_unstable(g: Grid) -> None:
    _destabilise(g, loud_mode(g, g.between(0.5, 1.4)), 5, g.between(12, 40))


def limit_cycle(g: Grid) -> None:
    _destabilise(g, g.shared_mode(), 1, _size(g))


def poor_ringdown(g: Grid) -> None:
    """The damping falls before the fault, with it, or while the mode rings."""
    mode, at = g.shared_mode(1.5), g.start
    g.start += g.rng.choice([-100, 0, 0, g.between(4, 14)])
    g.changed[mode] = _fallen(g, mode, g.between(0.3, 2.8), 0.2), None
    for _ in range(1 + (g.rng.random() < 0.3)):
        (g.fault if g.rng.random() < 0.7 else g.kick)(at, g.log_between(2, 30), mode)
        at += g.between(5, 45)


def faint_ringdowns(g: Grid) -> None:
    """A mode on either side of 3% rings faintly, again and again, beside larger healthy ones."""
    mode, at = g.shared_mode(1.5), g.between(40, 150)
    pct = g.between(1.5, 3) if g.rng.random() < 0.5 else g.between(4, 7)
    if g.rng.random() < 0.6:  # or else load noise drives it as little as it did a healthy one
        g.damping_pct[mode] = pct
    else:
        g.changed[mode] = g.damping_pct[mode] + (pct - g.damping_pct[mode]) * g.ramp(at, 0.2), None
    others = {g.shared_mode() for _ in range(g.rng.integers(5))} - {mode}
    while at < SECONDS:
        size = g.log_between(1.2, 6)
        (g.fault if g.rng.random() < 0.4 else g.kick)(at, size, mode)
        for other in others:
            g.kick(at, size * g.log_between(0.3, 2.5), other)
        at += g.between(25, 90)


def tone(g: Grid) -> None:
    g.tone(_any_hz(g), _size(g))


def tone_on_mode(g: Grid) -> None:
    g.tone(g.hz[g.shared_mode()] * g.between(0.95, 1.05), _size(g))


def slow_resonance(g: Grid) -> None:
    """The slowest mode takes up a tone over many seconds, which looks like growth at first."""
    g.damping_pct[0] = g.between(4, 10)
    g.tone(g.hz[0] * g.between(0.9, 1.1), _size(g), g.switched_on(g.log_between(0.1, 10)))


def slow_tone(g: Grid) -> None:
    g.start, g.end = g.between(10, 130), g.between(240, 320)
    harmonics = {3: -1 / 3, 5: 1 / 5, 7: -1 / 7} if g.rng.random() < 0.3 else {}
    g.tone(g.log_between(0.02, 0.13), g.log_between(1.5, 25), harmonics=harmonics)


def turned_tone(g: Grid) -> None:
    """It is turned up and down slowly, and may swell and sag meanwhile."""
    on = g.switched_on(g.log_between(2, 30), g.log_between(0.5, 20)).clip(0)
    swell = np.exp(g.between(0, 0.3) * uniform_filter1d(g.wander(15), 4 * RATE_HZ))
    g.tone(_any_hz(g), _size(g), on * swell)


def wandering_tone(g: Grid) -> None:
    path = uniform_filter1d(g.wander(30), 5 * RATE_HZ)
    sweep = g.between(-0.3, 0.3) * g.ramp(g.start, 100) * (g.rng.random() < 0.3)
    g.tone(_any_hz(g) * (1 + g.between(0.01, 0.06) * path + sweep), _size(g))


def intermittent_tone(g: Grid) -> None:
    on, at = 0 * g.t, g.start
    while at < g.end - 10:
        until = min(at + g.between(15, 35), g.end)
        on += g.ramp(at, 0.5) - g.ramp(until, 0.5)
        at = until + g.between(5, 15)
    g.tone(_any_hz(g), _size(g), on)


def two_tones(g: Grid) -> None:
    hz, size = _any_hz(g), _size(g)
    g.tone(hz, size)
    g.start += g.between(-40, 30)
    g.tone(
        hz * (1 + g.log_between(0.04, 0.7)) ** g.rng.choice([-1, 1]), size * g.log_between(0.3, 3)
    )


def struck_tone(g: Grid) -> None:
    """A fault rings the mode beside it."""
    mode, size = g.shared_mode(), g.log_between(0.8, 6)
    g.tone(g.hz[mode] * g.between(0.88, 1.12), size)
    at = g.between(g.start + 4, g.end - 10)
    (g.fault if g.rng.random() < 0.6 else g.kick)(at, size * g.log_between(1, 12), mode)


def cycling_load(g: Grid) -> None:
    """A data centre cycles between two levels, perhaps with an uneven duty and some jitter."""
    duty, hz = g.rng.choice([0.5, g.between(0.55, 0.8)]), g.log_between(0.1, 3)
    weights = {h: np.sin(np.pi * h * duty) / h / np.sin(np.pi * duty) for h in range(2, 8)}
    jitter = 1 + g.between(0.005, 0.025) * g.wander(3 / hz) * (g.rng.random() < 0.6)
    g.tone(hz * jitter, _size(g), harmonics={h: w for h, w in weights.items() if abs(w) > 0.05})


def unstable_beside_tone(g: Grid) -> None:
    _destabilise(g, mode := g.shared_mode(), 1, g.between(8, 40))
    side = g.rng.choice([-1, 1]) if g.hz[mode] > 0.3 else 1
    on = g.ramp(g.between(50, 90), 1) - g.ramp(g.end, 1)
    g.tone(g.hz[mode] + side * g.between(0.05, 0.14), g.between(1.3, 3), on)


def control_swing(g: Grid) -> None:
    """A plant's control hunts, in any quantity. It starts at once, or grows until it saturates."""
    hz, size, rate = g.log_between(0.1, 5.2), _size(g), g.log_between(0.03, 0.3)
    share, damping_pct = g.switched_on(0.05), 0 * g.t
    if g.rng.random() < 0.5:
        size, start = max(size, 4), g.between(0.1, 0.6)
        rising = 1 / (1 + (size / start) ** 2 * np.exp(2 * rate * (g.start - g.t)))
        share, damping_pct = share * np.sqrt(rising), -100 * rate * (1 - rising) / (2 * np.pi * hz)
    weights = [g.log_between(0.05, 5), g.log_between(0.3, 10), g.log_between(0.01, 1)]
    g.local_swing(hz, size * share, damping_pct, weights)


def lasting_tone(g: Grid) -> None:
    """It goes on for minutes, and may have begun before the monitor did."""
    g.start, g.end = g.between(-60, 100), SECONDS + 9
    families = tone, tone, tone_on_mode, turned_tone, wandering_tone, cycling_load, limit_cycle
    families[g.rng.integers(len(families))](g)


def lasting_swing(g: Grid) -> None:
    """Any frequency, with a size that is steady, or slowly grows or decays."""
    hz = g.log_between(0.025, 5.2)
    g.start = g.between(-60, 100 if hz < 0.1 else 200)
    pct = g.rng.choice([0, 0, -g.log_between(0.4, 3), g.between(0.4, 2.6)])
    ages_s = (g.t - g.start).clip(0)
    logs = (-2 * np.pi * hz * pct / 100 * ages_s).clip(max=3)
    size = g.log_between(0.6, 10) * (4 if pct > 0 else 1)
    envelope = size * np.exp(logs) * (ages_s > 0)
    g.local_swing(
        hz, envelope, pct * (logs < 3), [1, g.log_between(0.3, 4), g.log_between(0.01, 0.3)]
    )


def lasting_pair(g: Grid) -> None:
    """Two close tones that beat, or one with a healthy ringdown at its very frequency."""
    hz, size, weights = g.log_between(0.2, 2), g.log_between(1.2, 8), [1, 2, 0.01]
    g.local_swing(hz, size * g.ramp(g.between(-60, 100), 1), 0 * g.t, weights)
    if g.rng.random() < 0.4:
        other_hz = hz * (1 + g.log_between(0.04, 0.2)) ** g.rng.choice([-1, 1])
        g.local_swing(other_hz, size * g.log_between(0.3, 2) * g.ramp(g.start, 1), 0 * g.t, weights)
        return
    for at in g.start + np.array([-30, 20, 70]):
        own_hz, pct, ages_s = hz * g.between(0.93, 1.07), g.between(5, 12), (g.t - at).clip(0)
        envelope = np.exp(-2 * np.pi * own_hz * pct / 100 * ages_s) * (ages_s > 0)
        g.local_swing(own_hz, size * g.log_between(1, 12) * envelope, 0 * g.t + pct, weights)


def loud_mode(g: Grid, rms: float | None = None) -> int:
    """Load noise drives one healthy mode hard."""
    mode = g.shared_mode(1.0 if g.rng.random() < 0.8 else 2.8)
    g.damping_pct[mode] = g.between(5, 9)
    swell = g.ramp(g.between(20, 150), g.between(10, 90)) if g.rng.random() < 0.3 else 1
    if g.rng.random() < 0.3:  # the load noise comes in gusts
        swell = swell * np.exp(g.between(0.2, 0.6) * g.wander(g.log_between(3, 30)))
    rms = (rms or g.log_between(0.4, 3)) * g.unit(mode)
    step = rms * np.sqrt(-4 * g.poles[mode].real / RATE_HZ)
    g.pushes[mode] += step * swell * g.rng.standard_normal(len(g.t))
    return mode


def ringdown(g: Grid) -> None:
    mode = g.shared_mode(1.5)
    g.damping_pct[mode] = g.between(4, 9)
    (g.fault if g.rng.random() < 0.7 else g.kick)(g.start, g.log_between(2, 40), mode)


def beating_ringdown(g: Grid) -> None:
    """Two healthy modes of nearly one frequency can beat into a rising envelope."""
    hz, age_s = g.log_between(0.2, 1.5), (g.t - g.start).clip(0)
    for own_hz in hz, hz * (1 + g.log_between(0.03, 0.3)):
        envelope = np.exp(-2 * np.pi * own_hz * g.between(0.045, 0.1) * age_s) * (age_s > 0)
        g.local_swing(own_hz, g.log_between(4, 20) * envelope, 0 * g.t + 7, [1, 2, 0.01])


def second_trip(g: Grid) -> None:
    mode, size, at = g.shared_mode(1.0), g.log_between(3, 25), g.start
    g.damping_pct[mode] = g.between(5, 9)
    g.fault(at, size, mode)
    for _ in range(g.rng.integers(1, 4)):
        at += g.between(2, 18)
        if g.rng.random() < 0.6:
            (g.fault if g.rng.random() < 0.5 else g.kick)(at, size * g.log_between(0.1, 2), mode)
        else:  # a quiet trip, with no spike
            a = g.area_in(mode)
            mw = size * g.between(0.1, 0.4) * g.unit(mode) * 6.28 * g.hz[mode] / g.shapes[a, mode]
            g.loads[a] -= min(abs(mw), 0.3 * g.inertia.sum()) * (g.t >= at)


def generator_trip(g: Grid) -> None:
    """Load may be shed after it, in steps."""
    mw, at = g.inertia.sum() * g.log_between(0.03, 0.8), g.start
    g.loads[a := g.any_area()] -= mw * (g.t >= at)
    g.jolt(a, at, -g.between(0, 40))
    for _ in range(g.rng.choice([0, 0, 1, 3])):
        at += g.between(2, 25)
        g.loads[g.any_area()] += mw * g.between(-0.3, 0.5) * (g.t >= at)


def switching_load(g: Grid) -> None:
    """A furnace or a mill switches at uneven times."""
    a, spike = g.any_area(), g.between(0, 10)
    times = g.between(0, 100) + np.cumsum(0.5 + g.rng.exponential(g.log_between(2, 12), 200))
    rings = [abs(g.shapes[a, k]) / (6.28 * g.hz[k]) / g.unit(k) for k in range(g.areas - 1)]
    mw = min(g.log_between(0.3, 2.5) / max(rings), 0.06 * g.inertia.sum())
    g.loads[a] += mw * (np.searchsorted(times, g.t) % 2)
    for i, at in enumerate(times):
        g.jolt(a, at, spike * (-1) ** i)


def tap_changes(g: Grid) -> None:
    """Or any load that moves a voltage at uneven times."""
    for _ in range(3):
        a, at, step = g.any_area(), g.between(30, 250), g.between(-1.25, 1.25)
        reach = 0.5 ** g.hops[a][g.area] * np.array([0, 0.5, 1])[g.quantity]
        g.direct += np.outer(reach * step, g.ramp(at, 0.1))
        times = at + np.cumsum(g.between(0.5, 8, g.rng.integers(2, 20)))
        steps = uniform_filter1d(np.searchsorted(times, g.t) % 2.0, g.rng.integers(1, 9))
        g.direct -= np.outer(reach * step, steps)


def small_tones(g: Grid) -> None:
    """Narrow peaks of under 1 mHz, which come and go."""
    at = g.between(-30, 200)
    on = g.ramp(at, g.between(1, 20)) - g.ramp(at + g.between(60, 150), g.between(1, 20))
    g.tone(_any_hz(g), g.between(0.04, 0.2), on)


def gaps(g: Grid) -> None:
    for _ in range(g.rng.integers(3, 15)):
        at = g.between(10, SECONDS - 5)
        g.lost |= (g.t >= at) & (g.t < at + g.log_between(0.1, 5))
    g.lost |= g.rng.random(g.lost.shape) < g.log_between(0.001, 0.1)


def spikes(g: Grid) -> None:
    """Single samples that are far off."""
    is_off = g.rng.random(g.direct.shape) < g.log_between(1e-4, 3e-3)
    g.direct += is_off * g.rng.standard_normal(is_off.shape) * 8 * NOTICEABLE[g.quantity, None]


def rounding(g: Grid) -> None:
    g.decimals = 2 if g.rng.random() < 0.2 else 3


TURNS: dict[Family, int] = {  # false alarms are rare, so the families that invite them come often
    unstable_suddenly: 2, unstable_slowly: 1, loud_then_unstable: 1, limit_cycle: 1,
    poor_ringdown: 3, tone: 1, tone_on_mode: 2, slow_tone: 2, turned_tone: 1, wandering_tone: 1,
    intermittent_tone: 1, two_tones: 3, struck_tone: 2, cycling_load: 1, unstable_beside_tone: 2,
    control_swing: 2, loud_mode: 9, ringdown: 3, beating_ringdown: 1, second_trip: 3,
    generator_trip: 2, switching_load: 8, tap_changes: 1, slow_resonance: 3, lasting_tone: 2,
    lasting_swing: 2, lasting_pair: 2, faint_ringdowns: 8,
}  # fmt: skip
BACKGROUND: dict[Family, float] = {  # the chance that each trouble also falls upon a case
    loud_mode: 0.08, ringdown: 0.2, generator_trip: 0.12, switching_load: 0.1, tap_changes: 0.1,
    small_tones: 0.1, gaps: 0.2, rounding: 0.15, spikes: 0.05,
}  # fmt: skip


def make_case(seed: int, number: int) -> Case:
    """The families take turns."""
    turns = [family for family, count in TURNS.items() for _ in range(count)]
    rng, family = np.random.default_rng([seed, number]), turns[number % len(turns)]
    g = Grid(rng, rng.random() < (0.7 if family in (control_swing, tap_changes) else 0.1))
    family(g)
    for trouble, chance in BACKGROUND.items():
        if rng.random() < chance and trouble is not family:
            g.start = g.between(40, 230)
            trouble(g)
    return g.finish()
