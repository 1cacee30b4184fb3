"""The areas' own schedule of pieces and fits, and the alarm rules, on a simulated clock."""

import time
from collections import Counter
from collections.abc import Callable, Collection, Iterator
from functools import partial

import msgspec

from bench.ambient.cases import GRIDS
from swingwatch.alarms.judge import alarm_events
from swingwatch.arrays import STEP_S, Floats
from swingwatch.config import GatewaySettings
from swingwatch.estimator.area.ambient.groups import groups
from swingwatch.estimator.certify.verdict import Verdict
from swingwatch.estimator.consensus.participant import Participant, Respondent
from swingwatch.estimator.in_process import solve_in_process
from swingwatch.estimator.model import LocalFit
from swingwatch.nodes.area_ambient import AreaAmbient
from swingwatch.protocol.background import AMBIENT_EVERY_S
from swingwatch.record import Record, Window
from swingwatch.simulator.grid import frequency_hz
from swingwatch.simulator.liars import make_liar
from swingwatch.simulator.scenario import Scenario, load_scenario
from swingwatch.simulator.world import World

SPAN_S, FALL_AT_S, WATCHED_S = 1200, 1200, 600


def verdicts(
    world: World, seconds: int, absent: Collection[int] = (), origin_s: int = 0
) -> Iterator[tuple[int, Verdict]]:
    """By their windows' ends. Liars calm their votes."""

    def samples(area: int, start_s: float, end_s: float) -> Floats:
        return world.samples(area, start_s - origin_s, end_s - origin_s)

    read, hostile = groups(range(world.grid.areas)), sorted(world.hostile)
    areas = _linked(world, samples, absent)
    for now_s in range(origin_s + 24, origin_s + seconds):
        for ambient in areas.values():
            ambient.tend(now_s)
        if now_s % AMBIENT_EVERY_S:
            continue
        voters: dict[int, Respondent] = {}
        for area, ambient in areas.items():
            fitted = ambient.fit(now_s)
            is_whole = areas.keys() >= set(read[area])
            fit = fitted[0] if fitted and is_whole else LocalFit("too_uncertain")
            liar = make_liar("spoiled_ballots", None, area, hostile, 0)
            voters[area] = liar(fit) if area in hostile else Participant(fit)
        yield now_s, solve_in_process("ambient", list(areas), len(read) // 10, voters)


def quiet_hours(areas: int, seconds: int, seed: int) -> tuple[list[str], Counter[str]]:
    """No mode of the scenario `quiet` is under 6.5%, so every alarm and warning is a nuisance."""
    world = World(load_scenario("quiet"), areas, seed)
    records = _records(world, seconds)
    events = alarm_events(records, GatewaySettings(), {})
    counts = Counter(
        records=len(records),
        warning=sum(any(held.may_be_poorly_damped for held in r.withheld) for r in records),
        noticed=sum(bool(record.notices) for record in records),
    )
    return [
        f"grid {seed} at {e.at} s: {e.alarm.text}" for e in events if e.event == "raised"
    ], counts


def fall(areas: int, seed: int) -> tuple[float, float]:
    """The mode's frequency, and the seconds from its fall to 2% until its alarm, or infinity."""
    family = list(GRIDS)[seed % 5]
    table = {
        "grid": {"family": family, "least_damping_pct": 8.0},
        "liars": [{"attack": "any", "count": areas // 10}],
        "events": [{"kind": "damping", "at_s": FALL_AT_S, "damping_pct": 2.0}],
    }
    world = World(msgspec.convert(table, Scenario), areas, seed)
    hz = float(frequency_hz(world.grid.poles[world.grid.widest_mode]))
    events = alarm_events(_records(world, FALL_AT_S + WATCHED_S), GatewaySettings(), {})
    raised_s = [
        event.at - FALL_AT_S
        for event in events
        if event.event == "raised" and abs((event.alarm.frequency_hz or 0) - hz) < 0.05
    ]
    return hz, min(raised_s, default=float("inf"))


def cost_ms(world: World) -> tuple[float, float]:
    """An area's CPU for each 2 s once its span is full, and the longest step of any."""
    making_s = [0.0]

    def samples(area: int, start_s: float, end_s: float) -> Floats:
        began_s = time.thread_time()
        made = world.samples(area, start_s, end_s)
        making_s.append(time.thread_time() - began_s)
        return made

    areas, steps_s = _linked(world, samples), []
    for now_s in range(24, SPAN_S + WATCHED_S):
        for area in areas.values():
            making_s.clear()
            began_s = time.thread_time()
            area.tend(now_s)
            steps_s += [time.thread_time() - began_s - sum(making_s)] * (now_s >= SPAN_S)
    return 1e3 * sum(steps_s) / len(areas) / WATCHED_S * STEP_S, 1e3 * max(steps_s)


def _linked(
    world: World, samples: Callable[[int, float, float], Floats], absent: Collection[int] = ()
) -> dict[int, AreaAmbient]:
    read = groups(range(world.grid.areas))
    areas = {a: AreaAmbient(a, SPAN_S, None, partial(samples, a)) for a in read if a not in absent}
    link(areas, read)
    return areas


def link(areas: dict[int, AreaAmbient], read: dict[int, list[int]]) -> None:
    """Each area's pieces go straight to its readers."""

    def share(giver: int, slot: bytes) -> None:
        for reader, ambient in areas.items():
            if giver in (partners := read[reader][1:]):
                ambient.partners[partners.index(giver)].take(slot)

    for area, ambient in areas.items():
        ambient.share = partial(share, area)


def _records(world: World, seconds: int) -> list[Record]:
    solved = verdicts(world, seconds)
    return [verdict.as_record(Window(max(0, end - SPAN_S), end)) for end, verdict in solved]
