"""What one run does, and how it shrinks. A plan is data, so it can be saved and shrunk."""

from collections.abc import Iterator
from typing import Any, Literal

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
    "firewall",  # it cuts only the connections that the target dials
    "lose-stream",  # the concentrator of an area's stream number `amount` sends nothing
    "no-frames",  # the target's machines are cut from the sensors
    "slow-link",  # by `amount` seconds each way
    "narrow-link",  # to `amount` bytes a second
    "lossy-link",  # `amount` is the share of the packets
    "step-clock",  # by `amount` seconds, and back at the end
    "stall-ledger",  # requests wait, and may land once their clients have given up
    "lose-answers",  # to the share `amount` of the ledger's writes, which land all the same
    "receiver-down",  # the webhook's
    "receiver-mute",  # it takes each post, and answers too late
    "shelve",  # no fault, but an operator who shelves every band
]
Sites = Literal["one", "witness", "no-witness"]

LOSES_A_DISK: tuple[Kind, ...] = ("empty-disk", "old-disk")
OF_THE_LEDGER: tuple[Kind, ...] = ("stall-ledger", "lose-answers")
OF_CLIENTS: tuple[Kind, ...] = ("receiver-down", "receiver-mute", "shelve")
OF_PROCESSES: tuple[Kind, ...] = ("kill", "stop", "pause")
CUTS: tuple[Kind, ...] = ("cut", "deafen", "mute", "firewall")
OF_LINKS: tuple[Kind, ...] = (*CUTS, "slow-link", "narrow-link", "lossy-link")


class Fault(Struct, omit_defaults=True):
    """A target is a node, a machine, a role, a site, `leader`, `ledger-leader` or `all`."""

    kind: Kind
    target: str = ""
    for_s: float = 5.0
    after_s: float = 0.0  # from the start of its episode
    amount: float = 0.0
    others: str = "all"
    nodes_only: bool = False  # a fault of links spares the other nodes on the same machines


class Plan(Struct, omit_defaults=True):
    """An episode's faults may overlap. The cluster must recover before the next episode."""

    seed: int
    episodes: list[list[Fault]] = []
    areas: int = 4
    scenario: str | dict[str, Any] = "forced"  # a name, a path, or a scenario's table
    attack: str = ""  # by one area, so the hostile budget must be at least 1
    sensors: int = 8  # in an area, on average. It replaces the scenario's, as more cost time
    standbys: bool = False
    pmus_a_stream: int = 0  # if set, an area has several streams, each with a latency of its own
    sites: Sites = "one"
    settings: dict[str, Any] = {}  # further tables of the description, such as `archive`
    shelved_share: float = 0.0  # of the swings' alarms, at each of the operator's looks
    calm_s: float = 76.0  # after the last episode. With less, the receiver's state is not judged

    def smaller(self) -> Iterator["Plan"]:
        """This plan with some faults left out: an episode's, a kind's, and then ever fewer."""
        kinds = {
            (at, n): fault.kind
            for at, episode in enumerate(self.episodes)
            for n, fault in enumerate(episode)
        }
        places = list(kinds)
        groups = [[each for each in places if each[0] == at] for at in range(len(self.episodes))]
        groups.reverse()
        groups += [[p for p in places if kinds[p] == kind] for kind in sorted({*kinds.values()})]
        size = len(places)
        while size > 1:
            size = (size + 1) // 2
            groups += [places[at : at + size] for at in reversed(range(0, len(places), size))]
        for gone in dict.fromkeys(frozenset(group) for group in groups if group):
            kept = [
                [fault for n, fault in enumerate(episode) if (at, n) not in gone]
                for at, episode in enumerate(self.episodes)
            ]
            yield replace(self, episodes=kept)
