"""How a seed draws a plan.

An episode dwells on a few targets, with faults that overlap and may be long. Short faults
meanwhile rain on other parts of the cluster. Each seed turns on only some parts and kinds, so that
rare ones meet often. The last episode is one cut and its heal, with no other fault.
"""

import math
from collections.abc import Iterator
from random import Random
from typing import Any, NamedTuple

from bench.simulation.plan import (
    CUTS,
    LOSES_A_DISK,
    OF_CLIENTS,
    OF_LINKS,
    OF_PROCESSES,
    OF_THE_LEDGER,
    Fault,
    Kind,
    Plan,
    Sites,
)
from swingwatch.arrays import STEP_S
from swingwatch.cluster.local import SERVICE_COUNTS

EPISODES = 3
EPISODE_LENGTHS_S = [40, 110, 110]
SHORT_CALM_S = 24.0
DRAIN_S, DRAIN_LOSSES = 20.0, [0.02, 0.05, 0.1]
RAIN_LENGTHS_S = [0.5, 1.5, 4]
AMOUNTS: dict[Kind, list[float]] = {
    "old-disk": [5, 20],
    "lose-stream": [0, 1, 2],
    "slow-link": [0.05, 0.2, 0.5, 1],
    "narrow-link": [20e3, 100e3],
    "lossy-link": [0.02, 0.1, 0.3],
    "step-clock": [-3600, -30, -3, 3, 30, 90_000],
    "lose-answers": [0.3, 1],
}
ATTACKS = ["spoiled_ballots", "equivocation", "worst_silence", "malformed_openings", "adaptive"]
ATTACKS += ["arbitrary_replies", "decoy_notices", "hiding_swings", "inflating_swings"]


class Part(NamedTuple):
    """A part of the cluster, and what can go wrong with it."""

    targets: list[str]
    kinds: tuple[Kind, ...]
    others: tuple[str, ...] = ("all",)  # for faults of links
    nodes_only: bool = True


def draw(seed: int, episodes: int = EPISODES, longest_s: float = math.inf) -> Plan:
    chance = Random(seed)
    sites: list[Sites] = ["one", "one", "one", "one", "witness", "witness", "no-witness"]
    plan = Plan(seed, scenario=_scenario(chance), sites=chance.choice(sites))
    plan.calm_s = chance.choice([plan.calm_s, SHORT_CALM_S])
    plan.shelved_share = chance.choice([0, 0, 0.05])
    layout = chance.choice(["plain", "plain", "streams", "standbys", "liar"])
    # A machine with a standby speaks for two areas, which a budget of 1 does not allow.
    budget = layout == "liar" or (layout != "standbys" and chance.random() < 0.7)
    plan.areas = 5 if budget or plan.sites == "witness" else 4
    plan.settings, plan.standbys = {"hostile_budget": int(budget)}, layout == "standbys"
    if layout == "streams":
        plan.pmus_a_stream, plan.sensors = 2, 4
    elif layout == "liar":
        plan.attack = chance.choice(ATTACKS)
    parts = chance.sample(every := _parts(plan), chance.randint(4, len(every)))
    for _ in range(episodes):
        length_s = min(chance.choice(EPISODE_LENGTHS_S), longest_s)
        plan.episodes.append(_episode(chance, parts, length_s))
    if episodes >= EPISODES:
        plan.episodes.append(cut_and_heal(chance, plan))
    return plan


def cut_and_heal(chance: Random, plan: Plan) -> list[Fault]:
    """A coordinator's machine or centre is cut off. Its backlog then fills the link for a while."""
    machines = [f"machine-{number}" for number in range(SERVICE_COUNTS["coordinator"])]
    target = chance.choice(machines if plan.sites == "one" else ["main", "backup"])
    cut = Fault("cut", target, round(chance.uniform(5, 40), 1), round(chance.uniform(0, STEP_S), 3))
    loss = chance.choice(DRAIN_LOSSES)
    return [cut, Fault("lossy-link", target, DRAIN_S, round(cut.after_s + cut.for_s, 3), loss)]


def _scenario(chance: Random) -> dict[str, Any]:
    """Three swings in turn, among short circuits."""
    events: list[dict[str, Any]] = []
    at_s = chance.uniform(10, 40)
    for kind in chance.choices(["forced", "limit_cycle", "damping"], [2, 1, 2], k=3):
        event = {"kind": kind, "at_s": round(at_s), "for_s": (for_s := chance.randint(40, 300))}
        if kind == "damping":
            event["damping_pct"] = chance.choice([-0.5, 2, 2, 4])
        else:
            event["size_mhz"] = chance.choice([10, 25, 40])
        events.append(event)
        at_s += for_s + chance.uniform(10, 60)
    events = [event | {"every_s": round(at_s)} for event in events]
    short_circuit = {"every_s": chance.choice([37, 61, 97]), "size_mhz": chance.choice([15, 60])}
    events.append({"kind": "short_circuit", "at_s": 7, **short_circuit})
    return {"grid": {"least_damping_pct": 7, "ambient_mhz": 0.25}, "events": events}


def _parts(plan: Plan) -> list[Part]:
    def each(role: str, count: int) -> list[str]:
        return [role, *(f"{role}-{number}" for number in range(count))]

    services = {role: each(role, count) for role, count in SERVICE_COUNTS.items()}
    areas = ["area", *each("area", 2), *each("standby", 2) * plan.standbys]
    of_nodes: tuple[Kind, ...] = (*OF_PROCESSES, *OF_PROCESSES, *OF_LINKS)
    of_disks: tuple[Kind, ...] = ("full-disk", "hung-disk")
    of_machines: tuple[Kind, ...] = ("power-cut", "step-clock", *of_disks, *LOSES_A_DISK)
    of_frames: tuple[Kind, ...] = ("no-frames",)
    if plan.pmus_a_stream:
        of_frames = ("no-frames", "lose-stream", "lose-stream", "lose-stream")
    parts = [
        # Most of a real cluster is areas.
        *[Part(areas, of_nodes, ("all", "coordinator", "store")), Part(areas, of_frames)] * 2,
        Part(services["gateway"], of_nodes + of_disks, ("all", "ledger", "coordinator")),
        Part(services["store"], of_nodes + of_disks, ("all", "store", "area", "gateway")),
        Part(["leader"] * 3 + services["coordinator"], of_nodes, ("all", "ledger", "area")),
        Part(["ledger-leader", *services["ledger"]], of_nodes + OF_THE_LEDGER * 3),
        Part(["all", *each("machine", 4)[1:]], of_machines * 2 + OF_LINKS, nodes_only=False),
        Part([""], OF_CLIENTS),
    ]
    if plan.sites != "one":
        of_centres: tuple[Kind, ...] = ("power-cut", *CUTS, *OF_LINKS)
        parts += [Part(["main", "backup"], of_centres, ("all", "main", "backup"), False)] * 2
    return parts


def _episode(chance: Random, parts: list[Part], length_s: float) -> list[Fault]:
    faults: list[Fault] = []
    for part in chance.sample(parts, chance.randint(1, 4)):
        dwelt_on = part._replace(targets=[chance.choice(part.targets)])
        long_s = length_s * chance.uniform(0.3, 1)
        at_s = chance.uniform(0, length_s - long_s)
        faults.append(_fault(chance, dwelt_on, chance.choice(part.kinds), at_s, long_s))
        for _ in range(chance.randint(0, 2)):
            faults += _series(chance, dwelt_on, length_s * chance.choice([0.1, 0.3]), length_s)
    for part in chance.choices(parts, k=chance.choice([0, 2, 3, 4])):
        faults += _series(chance, part, chance.choice(RAIN_LENGTHS_S), length_s)
    return sorted(_bearable(faults), key=lambda fault: fault.after_s)


def _series(chance: Random, part: Part, usual_s: float, length_s: float) -> Iterator[Fault]:
    """Faults of a few kinds, one after another, each of about the usual length."""
    kinds = chance.choices(part.kinds, k=chance.randint(1, 3))
    at_s = chance.uniform(0, usual_s / 2)
    while at_s < length_s - usual_s / 2:
        for_s = usual_s * chance.uniform(0.3, 1.5)
        yield (fault := _fault(chance, part, chance.choice(kinds), at_s, for_s))
        at_s += fault.for_s + usual_s * chance.uniform(-0.2, 1)


def _fault(chance: Random, part: Part, kind: Kind, at_s: float, for_s: float) -> Fault:
    # An episode starts on a window's end, and a solve is over within 0.1 s of one.
    if at_s % STEP_S < STEP_S / 4:
        at_s += chance.uniform(0, 0.1) - at_s % STEP_S
    fault = Fault(kind, chance.choice(part.targets), round(for_s, 1), round(at_s, 3))
    fault.amount = chance.choice(AMOUNTS.get(kind, [0]))
    if kind in (*OF_LINKS, "no-frames"):
        others = [each for each in part.others if each != fault.target] or ["all"]
        fault.others, fault.nodes_only = chance.choice(others), part.nodes_only
    return fault


def _bearable(faults: list[Fault]) -> Iterator[Fault]:
    """Two copies outlast the loss of one disk, and no more. One clock at most is wrong."""
    has_lost_a_disk, stepped = False, ""
    for fault in faults:
        if fault.kind in LOSES_A_DISK:
            if has_lost_a_disk or fault.target == "all":
                continue
            has_lost_a_disk = True
        elif fault.kind == "step-clock":
            if fault.target == "all":
                continue
            fault.target = stepped = stepped or fault.target
        yield fault
