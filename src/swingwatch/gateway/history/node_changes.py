"""When nodes were lost, came back, restarted or took the lead, as this gateway saw it."""

from collections import defaultdict
from collections.abc import Mapping
from sqlite3 import Connection
from typing import Literal, NamedTuple

import msgspec
from msgspec import Struct

from swingwatch.gateway.history.database import keep_newest
from swingwatch.gateway.history.rows import bodies, insert

KEPT_CHANGES = 10_000
START_UP_S = 60  # nodes that start with this gateway may take this long to be heard

What = Literal["lost", "back", "restarted", "leading", "started", "stalled"]


class NodeState(NamedTuple):
    is_up: bool
    is_leading: bool = False
    started_at: float | None = None


class NodeChange(Struct):
    at: float
    change: What
    nodes: list[str]


class NodeWatch:
    def __init__(self) -> None:
        self._known: dict[str, NodeState] = {}
        self._first_look_s: float | None = None

    def changes(self, states: Mapping[str, NodeState], now_s: float) -> list[NodeChange]:
        """A node that is left out is one whose state cannot be known just now."""
        self._first_look_s = self._first_look_s or now_s
        is_starting = now_s - self._first_look_s < START_UP_S
        changed: dict[What, list[str]] = defaultdict(list)
        for name, state in states.items():
            known = self._known.get(name)
            if known is None and (state.is_up or is_starting):
                self._known |= {name: state} if state.is_up else {}
                continue
            known = known or NodeState(is_up=True)
            for change in _between(known, state):
                changed[change].append(name)
            self._known[name] = state._replace(started_at=state.started_at or known.started_at)
        return [NodeChange(round(now_s), change, names) for change, names in changed.items()]


def _between(before: NodeState, after: NodeState) -> list[What]:
    if not after.is_up:
        return ["lost"] if before.is_up else []
    changes: list[What] = []
    if before.started_at and after.started_at and before.started_at != after.started_at:
        changes.append("restarted")
    elif not before.is_up:
        changes.append("back")
    return [*changes, "leading"] if after.is_leading and not before.is_leading else changes


def save_changes(connection: Connection, changes: list[NodeChange]) -> None:
    rows = [(msgspec.json.encode(change),) for change in changes]
    insert(connection, "node_changes", rows)
    keep_newest(connection, "node_changes", KEPT_CHANGES)


def newest_changes(connection: Connection, limit: int) -> list[NodeChange]:
    rows = connection.execute("SELECT * FROM node_changes ORDER BY rowid DESC LIMIT ?", (limit,))
    return list(bodies(rows, msgspec.json.Decoder(NodeChange).decode))
