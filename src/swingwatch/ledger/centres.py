"""Holds etcd's answers back until both control centres have them: journal/centres.md.

etcd's majority can be one centre and the witness, or one centre while a member rejoins. A member
applies an entry only once it is on its disk, so the revision that it has reached shows what it has.
"""

import asyncio
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from contextlib import suppress

from msgspec import Struct

from swingwatch.archive.placement import centres, has_witness
from swingwatch.config import Node, NodeContext
from swingwatch.ledger.chain import Unavailable
from swingwatch.ledger.wal import GENERATION_TERMS

AWAY_S = 0.5  # with a witness, a centre that is this far behind is not waited for
POLL_S = 0.01


class Header(Struct):
    """Of each of etcd's answers."""

    cluster_id: int = 0
    member_id: int = 0
    revision: int = 0
    raft_term: int = 0

    @property
    def history(self) -> tuple[int, int]:
        """Revisions can be compared only within one."""
        return self.cluster_id, self.raft_term // GENERATION_TERMS


class BothCentres:
    """`probe` asks a member how far it is, and passes the answer to `hear`."""

    def __init__(self, context: NodeContext, probe: Callable[[Node], Awaitable[None]]) -> None:
        config, role = context.config, context.name.partition("-")[0]
        self._has_witness, self._probe = has_witness(config), probe
        # With a witness, every majority spans two sites, so only those who publish need wait.
        waits = role == "gateway" or (role != "ledger" and not self._has_witness)
        self._centres = centres(config) if waits else []
        self._members = [node for node in config.with_role("ledger") if node.site in self._centres]
        self._reached: Counter[tuple[str, object]] = Counter()
        self._away: dict[str, Header] = {}  # with the last answer that did without that centre
        self._probes: dict[str, asyncio.Task[None]] = {}
        self._heard = asyncio.Event()

    def hear(self, centre: str, header: Header, *, is_promoted: bool = False) -> None:
        """A promoted centre stands for both."""
        for each in self._centres if is_promoted else [centre]:
            key = each, header.history
            self._reached[key] = max(self._reached[key], header.revision)
        if centre in self._away and self._has(centre, self._away[centre]):
            del self._away[centre]
        self._heard.set()
        self._heard.clear()

    async def confirm(self, header: Header, timeout_s: float) -> None:
        """Raises Unavailable."""
        give_up_s = time.monotonic() + (AWAY_S if self._has_witness else timeout_s)
        while lacking := {each for each in self._centres if not self._has(each, header)}:
            for member in self._members:
                if member.name not in self._probes:
                    self._probes[member.name] = asyncio.create_task(self._ask(member))
            is_over = time.monotonic() > give_up_s
            if self._has_witness and (is_over or lacking <= self._away.keys()):
                self._away |= dict.fromkeys(lacking, header)
                return
            if is_over:
                raise Unavailable(f"the ledger has no answer from the centre {min(lacking)}")
            with suppress(TimeoutError):
                async with asyncio.timeout(POLL_S):
                    await self._heard.wait()

    def close(self) -> None:
        for task in self._probes.values():
            task.cancel()

    def _has(self, centre: str, header: Header) -> bool:
        return self._reached[centre, header.history] >= header.revision

    async def _ask(self, member: Node) -> None:
        with suppress(Unavailable):
            await self._probe(member)
        await asyncio.sleep(POLL_S)
        del self._probes[member.name]
