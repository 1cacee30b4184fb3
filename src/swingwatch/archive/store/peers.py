"""Keeps up with the other stores: who is alive, their clocks, and their acknowledged ranges."""

import asyncio
import logging
import time
from dataclasses import dataclass, field

from swingwatch.archive.links import StoreLinks
from swingwatch.archive.messages import PeerPoll, Polled
from swingwatch.archive.store.disk import StoreDisk
from swingwatch.config import Node, NodeContext

log = logging.getLogger(__name__)

POLL_S = 1.0


@dataclass
class Peer:
    node: Node
    heard_s: float = field(default_factory=time.monotonic)
    latest: Polled | None = None
    # Its tips as of the poll before last: anything newer may be on its way from the area anyway.
    settled: Polled | None = None
    merged_into: str = ""  # our own incarnation that has had its promises up to `latest`
    complete_in: str = ""  # and the one that has had all of them


class StorePeers:
    def __init__(self, context: NodeContext, disk: StoreDisk) -> None:
        self.links = StoreLinks(context, unsent_bytes=1 << 20)
        self.all = [Peer(node) for node in self.links.stores.values() if node.name != context.name]
        self._disk = disk

    @property
    def current(self) -> bool:
        """Any disk may be an old one, so a store vouches only after hearing from every other."""
        return all(peer.complete_in == self._disk.promises.incarnation for peer in self.all)

    def absent(self) -> set[str]:
        """Not one whose answer is still on its way, behind samples on a slow link."""
        since_s = time.monotonic() - self._disk.settings.absent_s
        awaited = {peer.node.name for peer in self.all if peer.settled} & self.links.up.keys()
        return {peer.node.name for peer in self.all if peer.heard_s < since_s} - awaited

    async def run(self) -> None:
        self.links.dial(peer.node for peer in self.all)
        try:
            async with asyncio.TaskGroup() as group:
                for peer in self.all:
                    group.create_task(self._follow(peer))
                await asyncio.Event().wait()
        finally:
            await self.links.close()

    async def _follow(self, peer: Peer) -> None:
        failing = False
        while True:
            ours, last = self._disk.promises.incarnation, peer.latest
            poll = PeerPoll("", 0)
            if last and peer.merged_into == ours:
                poll = PeerPoll(last.incarnation, last.last_change)
            reply = await self.links.ask(peer.node.name, poll)
            if not isinstance(reply, Polled):
                peer.settled = None
                await asyncio.sleep(POLL_S / 10)
                continue
            peer.heard_s, peer.settled = time.monotonic(), last or reply
            self._disk.clock.hear(peer.node.machine, reply.clock_s, reply.trusted_clock_s)
            try:
                expired_ms = self._disk.expired_before_ms
                self._disk.promises.add(
                    (area, lane, max(start, expired_ms), end)
                    for area, lane, start, end in reply.promises
                    if end > expired_ms
                )
            except OSError as error:
                if not failing:
                    log.error("cannot save the ranges that %s sent: %s", peer.node.name, error)
                failing = True
            else:
                failing, reply.promises = False, []
                peer.latest, peer.merged_into = reply, ours
                if reply.more_promises:
                    continue
                peer.complete_in = ours
            await asyncio.sleep(POLL_S)
