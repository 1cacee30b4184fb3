"""What one run does, and how a seed draws it. A plan is data, so it can be saved and shrunk."""

import random
from collections.abc import Iterator
from typing import Any, Literal, get_args

from msgspec import Struct
from msgspec.structs import replace

Kind = Literal[
    "kill",  # SIGKILL. This and the next two act on the target's processes alone
    "stop",  # SIGTERM
    "pause",
    "power-cut",  # of the target's machine, which tells no peer and loses what was not synced
    "empty-disk",  # a power cut, after which the disk is new
    "old-disk",  # a power cut, after which the disk is as it was `amount` seconds before
    "full-disk",
    "hung-disk",  # for the work that is done on threads
    "cut",  # both ways, from the machines of `others`
    "deafen",
    "mute",
    "no-frames",  # the target's machines are cut from the sensors
    "slow-link",  # by `amount` seconds each way
    "narrow-link",  # to `amount` bytes a second
    "lossy-link",  # `amount` is the share of the packets
    "step-clock",  # by `amount` seconds, and back at the end
    "stall-ledger",  # requests wait, and may land once their clients have given up
    "lose-answers",  # to the share `amount` of the ledger's writes, which land all the same
    "receiver-down",  # the webhook's
    "shelve",  # no fault, but an operator who shelves every band
]
Sites = Literal["one", "witness", "no-witness"]

AMOUNTS: dict[Kind, list[float]] = {
    "old-disk": [5, 20],
    "slow-link": [0.05, 0.2, 1],
    "narrow-link": [20e3, 100e3],
    "lossy-link": [0.02, 0.1, 0.3],
    "step-clock": [-3600, -30, -3, 3, 30, 90_000],
    "lose-answers": [0.3, 1],
}
LOSES_A_DISK = ("empty-disk", "old-disk")
OF_NO_MACHINE = ("stall-ledger", "lose-answers", "receiver-down", "shelve")
OF_PROCESSES = ("kill", "stop", "pause")
OF_LINKS = ("no-frames", "cut", "deafen", "mute", "slow-link", "narrow-link", "lossy-link")
LENGTHS_S = [0.3, 2, 5, 5, 12, 12, 30]
LONG_LENGTHS_S, LONG_SHARE = [12, 45, 75, 110], 0.15  # of the episodes
SCENARIOS = ["forced", "forced", "default", "unstable", "limit-cycle"]
ATTACKS = ["spoiled_ballots", "equivocation", "worst_silence", "malformed_openings", "adaptive"]
ATTACKS += ["arbitrary_replies", "decoy_notices", "hiding_swings", "inflating_swings"]
EPISODES = 12


class Fault(Struct, omit_defaults=True):
    """A target is a node, a machine, a role, a site, `leader`, `ledger-leader` or `all`."""

    kind: Kind
    target: str = ""
    for_s: float = 5.0
    after_s: float = 0.0  # from the start of its episode
    amount: float = 0.0
    others: str = "all"


class Plan(Struct, omit_defaults=True):
    """An episode's faults may overlap. The cluster must recover before the next episode."""

    seed: int
    episodes: list[list[Fault]] = []
    areas: int = 4
    scenario: str | dict[str, Any] = "forced"  # a name, a path, or a scenario's table
    attack: str = ""  # by a tenth of the areas, which is none under ten
    sensors: int = 8  # in an area, on average. It replaces the scenario's, as more cost time
    standbys: bool = False
    pmus_a_stream: int = 0  # if set, an area has several streams, each with a latency of its own
    sites: Sites = "one"
    settings: dict[str, Any] = {}  # further tables of the description, such as `archive`
    calm_s: float = 76.0  # after the last episode. With less, the receiver's state is not judged

    def smaller(self) -> Iterator["Plan"]:
        """This plan with some faults left out, the most first."""
        places = [(at, n) for at, each in enumerate(self.episodes) for n in range(len(each))]
        size = len(places)
        while size:
            for start in reversed(range(0, len(places), size)):
                gone = places[start : start + size]
                kept = [
                    [fault for n, fault in enumerate(each) if (at, n) not in gone]
                    for at, each in enumerate(self.episodes)
                ]
                yield replace(self, episodes=kept)
            size = (size + 1) // 2 if size > 1 else 0


def draw(seed: int, episodes: int = EPISODES) -> Plan:
    """Only a few kinds and targets are on for each seed, so that rare ones meet often."""
    chance = random.Random(seed)
    areas = chance.choice([4, 4, 5, 10])
    plan = Plan(
        seed,
        areas=areas,
        scenario=chance.choice(SCENARIOS),
        attack=chance.choice(ATTACKS) if areas >= 10 else "",
        standbys=areas < 10 and chance.random() < 0.3,
        sites=chance.choice(["one", "one", "one", "witness", "no-witness"]) if areas > 4 else "one",
    )
    kinds = chance.sample(get_args(Kind), chance.randint(2, 7))
    targets = chance.sample(_targets(plan), chance.randint(2, 8))
    plan.pmus_a_stream = 4 * (areas < 10 and seed % 3 == 2)
    return replace(plan, episodes=[_episode(chance, kinds, targets) for _ in range(episodes)])


def _targets(plan: Plan) -> list[str]:
    counts = {"coordinator": 3, "store": 4, "gateway": 2, "machine": 4, "area": 3}
    counts |= {"standby": 3 * plan.standbys}
    nodes = [f"{role}-{number}" for role, count in counts.items() for number in range(count)]
    groups = ["coordinator", "store", "gateway", "ledger", "area", "all"]
    groups += ["main", "backup"] * 3 * (plan.sites != "one")
    return [*nodes, *groups, "leader", "leader", "leader", "ledger-leader"]


def _episode(chance: random.Random, kinds: list[Kind], targets: list[str]) -> list[Fault]:
    """Two copies outlast the loss of one disk, and no more. One clock at most is wrong."""
    faults: list[Fault] = []
    lengths_s = LONG_LENGTHS_S if chance.random() < LONG_SHARE else LENGTHS_S
    for _ in range(chance.choice([1, 2, 4, 6, 6, 8])):
        kind, target = chance.choice(kinds), chance.choice(targets)
        if kind in (*LOSES_A_DISK, "step-clock"):
            alike = LOSES_A_DISK if kind in LOSES_A_DISK else (kind,)
            if any(each.kind in alike for each in faults):
                continue
            if "-" not in target and target != "leader":
                target = f"machine-{chance.randrange(4)}"
        # Episodes start on a window's end, and a solve is over within a tenth of a second of one.
        into_window_s = chance.uniform(0, chance.choice([0.1, 2]))
        fault = Fault(kind, "" if kind in OF_NO_MACHINE else target, chance.choice(lengths_s))
        fault.after_s = round(2 * chance.randrange(8) * bool(faults) + into_window_s, 3)
        fault.amount = chance.choice(AMOUNTS.get(kind, [0]))
        if kind in OF_LINKS and kind != "no-frames":
            fault.others = chance.choice(["all", "all", "ledger", *chance.sample(targets, 1)])
        faults.append(fault)
    return faults
