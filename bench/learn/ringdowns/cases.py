"""The generators of cases. Each gives every area's reports, and the truth of each window."""

import pickle
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path

import numpy as np

from bench.accuracy.cases import FAMILIES, GRIDS, PLAIN_STORIES, STORIES, Case
from bench.commands import falls
from bench.learn.ringdowns import field, modal
from bench.learn.ringdowns import machines as machine_grids
from bench.learn.ringdowns import severe as severe_faults
from bench.learn.ringdowns.truth import Reported, TrueMode, Truth
from swingwatch.arrays import LEAD_S, RATE_HZ, STEP_S, WINDOW_S, Floats
from swingwatch.estimator.area.local import fit_window
from swingwatch.estimator.area.monitor import Monitor
from swingwatch.estimator.report import encode_report
from swingwatch.estimator.turns import Turns
from swingwatch.simulator.grid import damping_pct, frequency_hz
from swingwatch.simulator.scenario import (
    DampingChange,
    Forced,
    GridSettings,
    Scenario,
    ShortCircuit,
    Trip,
)
from swingwatch.simulator.truth import FREE_S
from swingwatch.simulator.world import SAMPLE_WAIT_S, World

SPAN_S = WINDOW_S + LEAD_S


def _ends_s(first_s: float, last_s: float) -> list[int]:
    return [end_s for end_s in range(WINDOW_S, int(last_s) + 1, STEP_S) if end_s >= first_s]


def _reports(
    areas: Sequence[int], roster: int, ends_s: list[int], samples: Callable[[int, int], Floats]
) -> list[dict[int, bytes]]:
    """Of these areas, numbered from 0. `samples` is given an area and a window's end."""
    windows: list[dict[int, bytes]] = [{} for _ in ends_s]
    for row, area in enumerate(areas):
        monitor, turns = Monitor(areas=roster), Turns(area, roster)
        for reports, end_s in zip(windows, ends_s, strict=True):
            own = samples(area, end_s)
            if fit := monitor.observe(end_s, own, None, partial(turns.fit, end_s, own)):
                reports[row] = encode_report(fit)
    return windows


def from_arrays(story: str, rows: list[Floats], truths: dict[int, Truth]) -> Reported:
    """`rows` are [sensor, sample] from time 0, by area. `truths` are by the windows' ends."""
    padded = [np.pad(own, ((0, 0), (LEAD_S * RATE_HZ, 0)), constant_values=np.nan) for own in rows]

    def samples(area: int, end_s: int) -> Floats:
        return padded[area][:, (end_s - WINDOW_S) * RATE_HZ : (end_s + LEAD_S) * RATE_HZ]

    reports = _reports(range(len(rows)), len(rows), list(truths), samples)
    return Reported(story, len(rows), list(truths), reports, list(truths.values()))


def from_world(
    story: str, world: World, keep: int, ends_s: list[int], fall: DampingChange | None = None
) -> Reported:
    """A sample of a large grid's areas has that grid's noise, at a fraction of the cost."""

    def samples(area: int, end_s: int) -> Floats:
        return world.samples(area, end_s - SPAN_S, end_s, end_s + SAMPLE_WAIT_S)

    def truth(end_s: int) -> Truth:
        window, modes = world.truth(end_s), []
        for true in window.modes:
            mode = TrueMode.fixed(true.frequency_hz, true.damping_pct)
            if window.free_s < FREE_S:
                mode = mode._replace(pct_range=true.damping_range_pct)
            if fall and true.index == world.grid.widest_mode and end_s > fall.at_s + 1:
                mode = mode._replace(fallen_pct=fall.damping_pct, fall_age_s=end_s - fall.at_s)
            modes.append(mode._replace(is_wide=True, is_answerable=true.answerable))
        others = window.other_poles[frequency_hz(window.other_poles) < 2.1]
        modes += map(TrueMode.fixed, frequency_hz(others), damping_pct(others))
        return Truth(modes, [tone.frequency_hz for tone in window.tones])

    areas = np.random.default_rng(world.seed).choice(world.areas, keep, replace=False).tolist()
    reports = _reports(areas, world.areas, ends_s, samples)
    return Reported(story, keep, ends_s, reports, list(map(truth, ends_s)))


def _of_the_benchmark(seed: int, families: Sequence[str], stories: Sequence[str]) -> Reported:
    family, story = families[seed % len(families)], stories[seed // len(families) % len(stories)]
    sizes = (40, 40), (40, 20), (20, 20), (12, 12), (40, 10), (100, 20), (10, 10), (40, 12)
    areas, keep = sizes[np.random.default_rng([seed, 1]).integers(len(sizes))]
    world = World(Case(family, story, areas, seed).scenario(), areas, seed)
    return from_world(f"{family}/{story}", world, keep, _ends_s(26, 64))


def core(seed: int) -> Reported:
    return _of_the_benchmark(seed, FAMILIES, PLAIN_STORIES)


def hard(seed: int) -> Reported:
    if seed % 4 == 0:
        return _of_the_benchmark(seed // 4, ["close", "close", "damped"], ["close_pair", "overlap"])
    return _of_the_benchmark(seed, [*GRIDS, "faint"], list(STORIES))


def events(seed: int) -> Reported:
    """Falls, bursts and plain ringdowns on the same grids, so that no grid gives its event away."""
    rng = np.random.default_rng([seed, 3])
    draw, story = rng.uniform, ("plain", "fall", "fall", "burst", "second")[seed % 5]
    areas, (grid, fault, fall) = int(rng.choice([10, 10, 12, 12, 20])), falls.drawn(seed)
    first: ShortCircuit | Trip = fault
    mhz = fault.size_mhz
    if draw() < 0.6:
        grid = GridSettings(
            family=FAMILIES[rng.integers(len(FAMILIES))],
            ambient_mhz=0.25 * 6 ** draw(),
            noise_mhz=0.2 * 6 ** draw(),
            sensors_per_area=int(rng.choice([1, 3, 3, 8])),
            damping_range_pct=[None, (2, 9), (4, 12)][rng.integers(3)],
        )
        first = ShortCircuit(at_s=draw(22, 26), size_mhz=(mhz := 15 * 8 ** draw()))
        if draw() < 0.25:
            first = Trip(at_s=first.at_s, size_mhz=mhz * draw(2, 6), swing_mhz=mhz)
        fall = DampingChange(at_s=first.at_s + draw(2, 16), for_s=60, damping_pct=draw(-1, 3))
    at_s, mode = first.at_s + draw(2, 14), int(rng.integers(3))
    later: dict[str, list[DampingChange | Forced | ShortCircuit]] = {
        "plain": [],
        "fall": [fall],
        "burst": [Forced(at_s=at_s, for_s=draw(2, 8), size_mhz=mhz * draw(0.1, 1), mode=mode)],
        "second": [ShortCircuit(at_s=at_s, size_mhz=mhz * 0.05 * 20 ** draw())],
    }
    world = World(Scenario(grid=grid, events=[first, *later[story]]), areas, seed)
    ends_s = _ends_s(first.at_s - 3, fall.at_s + 16 if story == "fall" else first.at_s + 32)
    return from_world(story, world, areas, ends_s, fall if story == "fall" else None)


def forcings(seed: int) -> Reported:
    """Tones on the simulator's grids. Many start with a fault, and meet another."""
    rng = np.random.default_rng([seed, 8])
    draw, areas = rng.uniform, int(rng.choice([10, 12, 20]))
    grid = GridSettings(
        family=FAMILIES[rng.integers(len(FAMILIES))],
        ambient_mhz=0.2 * 4 ** draw(),
        sensors_per_area=3,
    )
    at_s, mhz = draw(22, 26), 20 * 6 ** draw()
    times_s = [at_s, at_s + draw(12, 24)][: 1 + seed % 2]
    from_s = at_s + (draw(-5, 1) if draw() < 0.7 else draw(-22, -5))
    tone = Forced(
        at_s=from_s, for_s=100, frequency_hz=draw(0.2, 1.3), size_mhz=mhz * 0.05 * 8 ** draw()
    )
    faults = [ShortCircuit(at_s=each, size_mhz=mhz * draw(0.5, 1)) for each in times_s]
    world = World(Scenario(grid=grid, events=[*faults, tone]), areas, seed)
    return from_world("tone", world, areas, _ends_s(0, times_s[-1] + 26))


def firsts(seed: int) -> Reported:
    """The first estimates of many areas, whose short spans blend modes. Half are beside a tone."""
    rng = np.random.default_rng([seed, 10])
    draw, areas = rng.uniform, int(rng.choice([20, 30, 40]))
    grid = GridSettings(
        family=FAMILIES[rng.integers(len(FAMILIES))],
        least_damping_pct=draw(2, 8),
        sensors_per_area=int(rng.choice([3, 8])),
    )
    fault = ShortCircuit(at_s=draw(25, 27), size_mhz=25 * 4 ** draw())
    tone = Forced(at_s=0, for_s=100, frequency_hz=draw(0.2, 1), size_mhz=3 * 5 ** draw())
    world = World(Scenario(grid=grid, events=[fault, tone] if seed % 2 else [fault]), areas, seed)
    return from_world("first", world, areas, _ends_s(24 - 4 * (seed % 2), fault.at_s + 13))


def wide(seed: int, kind: type[modal.Grid] = modal.Grid, story: str | None = None) -> Reported:
    shares = {1: 4, 2: 2, 4: 6, 7: 6, 10: 30, 12: 18, 16: 12, 20: 14, 30: 5, 40: 3}
    areas = np.random.default_rng([seed, 2]).choice(np.repeat(list(shares), list(shares.values())))
    story, grid = modal.make(seed, int(areas), kind, story)
    rows, has_tone = grid.samples(), "tone" in story or story == "undamped"
    ends_s = _ends_s(0 if has_tone else min(grid.disturbed_s) - 3, grid.onset_s + 30 + 8 * has_tone)
    return from_arrays(story, rows, {end_s: grid.truth(end_s) for end_s in ends_s})


def tidy(seed: int) -> Reported:
    return wide(seed + 10**7, modal.TidyGrid)


def shedding(seed: int) -> Reported:
    """All areas misread a bend alike, so the model needs many of these."""
    return wide(seed + 2 * 10**7, (modal.Grid, modal.TidyGrid)[seed % 2], "shedding")


def swells(seed: int) -> Reported:
    return wide(seed + 3 * 10**7, (modal.Grid, modal.TidyGrid)[seed % 2], "tone swells")


def stages(seed: int) -> Reported:
    return wide(seed + 4 * 10**7, (modal.Grid, modal.TidyGrid)[seed % 2], "stages")


def bursts(seed: int) -> Reported:
    return events(5 * seed + 3)


def machines(seed: int) -> Reported:
    return from_arrays(*machine_grids.play(seed))


def severe(seed: int) -> Reported:
    return from_arrays(*severe_faults.play(seed))


def drops(seed: int) -> Reported:
    """Falls in damping. Few leave a stale figure, so the model needs many."""
    return events(5 * (seed + 10**6) + 1)


def outside(seed: int, recordings: Path) -> Reported:
    story, rows, truth, last_s = field.mixed(seed, recordings)
    return from_arrays(story, rows, dict.fromkeys(_ends_s(22, last_s), truth))


GENERATORS = {
    each.__name__: each for each in (core, hard, events, forcings, bursts, drops, machines)
} | {each.__name__: each for each in (wide, tidy, shedding, swells, stages, severe, firsts)}


def stored(folder: Path, generator: str, seed: int) -> Reported:
    """Made once. Remove the folder's `reports` whenever the areas' fit changes."""
    path = folder / "reports" / f"{generator}-{seed}"
    if not path.exists():
        made = (GENERATORS | {"outside": partial(outside, recordings=folder / "recordings")})[
            generator
        ]
        path.parent.mkdir(parents=True, exist_ok=True)
        (draft := path.with_suffix(".part")).write_bytes(pickle.dumps(made(seed)))
        draft.replace(path)
    case: Reported = pickle.loads(path.read_bytes())
    return case


def probe() -> Reported:
    """A clear ringdown, as the areas' fit alone reports it."""
    world = World(Scenario(events=[ShortCircuit(at_s=25, size_mhz=80)]), 10, seed=1)
    ends_s, reports = _ends_s(36, 44), []
    for end_s in ends_s:
        fits = (fit_window(world.samples(area, end_s - SPAN_S, end_s)) for area in range(10))
        reports.append({area: encode_report(fit) for area, fit in enumerate(fits) if fit})
    return Reported("probe", 10, ends_s, reports, [Truth([], [])] * len(ends_s))
