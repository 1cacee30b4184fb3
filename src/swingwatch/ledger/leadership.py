"""What a keeper does about who leads. etcd holds the elections: journal/ledger-elections.md.

1. A member that is stopping hands the lead over. So does one whose copy is damaged, since a
   learner copies the leader's.
2. After a cut, etcd's connections wait for TCP's next retransmission, for up to two minutes. A
   member that stays without a quorum, although a quorum's keepers answer, needs new ones.
"""

import asyncio
import logging
import time
from collections.abc import Callable
from contextlib import suppress

from swingwatch.config import NodeContext
from swingwatch.ledger import members
from swingwatch.ledger.chain import Unavailable
from swingwatch.ledger.connections import LINGER_S
from swingwatch.ledger.etcd import Etcd
from swingwatch.ledger.process import election_ms
from swingwatch.ledger.reports import ask_keepers, first_keeper

log = logging.getLogger(__name__)

PROBE_S = 0.25
# How long a member may lack a quorum, in election timeouts.
AFTER_A_CUT = 3  # an election on connections that work takes up to two
WHILE_RUNNING = 12  # on slow disks or long links it can take nine
AT_A_START = 30  # doubled at each restart that brings none, as a large copy may be on its way


class Leadership:
    def __init__(self, context: NodeContext, etcd: Etcd) -> None:
        self._context, self._node, self._etcd = context, context.node, etcd
        self._others = [member for member in etcd.members if member != self._node]
        self._stalls = 0  # in a row

    async def hand_over(self, why: str) -> None:
        """To the first sound follower that answers. Does nothing unless this member leads."""
        status = await members.status_of(self._etcd, self._node)
        if not (status and status.is_leader):
            return
        found = await first_keeper(
            self._context, self._others, lambda each: each.votes and not each.is_damaged
        )
        if found and (outlook := found[1].outlook):
            log.info("%s: handing the lead to %s: %s", self._node.name, found[0], why)
            with suppress(Unavailable):
                await members.transfer_lead(self._etcd, self._node, outlook.member_id)

    async def until_stalled(self, is_excused: Callable[[], bool]) -> None:
        """For an etcd that has just started. Returns if it needs a restart."""
        patience = AT_A_START << self._stalls
        while await self._finds_quorum(patience, is_excused):
            patience, self._stalls = WHILE_RUNNING, 0
            await asyncio.sleep(2 * PROBE_S)
        log.warning("%s: etcd has no quorum, although the keepers have", self._node.name)
        self._stalls += 1

    async def _finds_quorum(self, patience: int, is_excused: Callable[[], bool]) -> bool:
        async def read() -> None:
            while not await members.has_quorum(self._etcd, self._node, LINGER_S):
                await asyncio.sleep(PROBE_S)

        reading, since_s, absent = asyncio.create_task(read()), time.monotonic(), set[str]()
        timeout_s = election_ms(self._context.config.ledger) / 1000
        try:
            while not (await asyncio.wait([reading], timeout=PROBE_S))[0]:
                if time.monotonic() - since_s > patience * timeout_s:
                    return False
                reports = await ask_keepers(self._context, self._others)
                running = {name for name, each in reports.items() if each.phase == "running"}
                if absent & running:  # one that had restarted would first come to the gate
                    patience, since_s = AFTER_A_CUT, time.monotonic()
                if len(running) < len(self._etcd.members) // 2 or is_excused():
                    since_s = time.monotonic()
                absent = {node.name for node in self._others} - reports.keys()
            return True
        finally:
            reading.cancel()
