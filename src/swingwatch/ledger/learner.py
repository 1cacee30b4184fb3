"""Sees a new member through from learner to voter."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress

from swingwatch.config import Node, NodeContext
from swingwatch.ledger import members
from swingwatch.ledger.chain import Unavailable
from swingwatch.ledger.etcd import Etcd
from swingwatch.ledger.process import EtcdProcess, joining_flags, peer_url
from swingwatch.ledger.reports import Order, ask_keeper
from swingwatch.ledger.standstill import Standstill
from swingwatch.ledger.wal import MOST_LENT_BYTES, LogEnd, end_after, read_log_end

POLL_S = 0.1
JOIN_PATIENCE_S = 5.0  # without a quorum, before a join is given up
PAUSED_S = 10.0  # likewise, for a learner that is stopped
MISSED_BYTES = 128 << 20  # as much as a member's log holds


async def missed_entries(context: NodeContext, end: LogEnd, voters: list[Node]) -> list[bytes]:
    """What the log of a voter has after `end`, from one in this site if possible.

    etcd's leader would send them too. But it repeats its first megabyte at every heartbeat until
    that has arrived, which blocks a slow link for minutes.
    """
    entries: list[bytes] = []
    for voter in sorted(voters, key=lambda node: node.site != context.node.site)[:2]:
        while sum(map(len, entries)) < MISSED_BYTES:
            order = Order(entries_after=(end_after(end, entries), 0))
            if not (answer := await ask_keeper(context, voter, order)) or not answer.entries:
                break
            entries += answer.entries
            if sum(map(len, answer.entries)) < MOST_LENT_BYTES // 4:  # the leader brings the rest
                return entries
    return entries


async def catch_up(
    etcd: Etcd,
    process: EtcdProcess,
    sponsor: Node,
    node: Node,
    member_id: int,
    prove: Callable[[], Awaitable[None]],
) -> None:
    """etcd alone would promote a learner that has nine tenths of the log, in whatever state."""
    goal = await members.status_of(etcd, sponsor)
    quorum_at_s = heard_at_s = time.monotonic()
    may_restart, is_proved, standstill = True, False, Standstill(process.folder)
    while goal and process.is_alive():
        status = await members.status_of(etcd, node)
        if status and status.raft_index >= goal.raft_index:
            if not is_proved:
                await prove()
                is_proved, quorum_at_s = True, time.monotonic()
            with suppress(Unavailable):
                return await members.promote(etcd, sponsor, node, member_id)
        if status is None and may_restart and await _is_stuck(process, goal.raft_index):
            may_restart = False
            process.start(joining_flags({node.name: peer_url(node)}))
        elif not (is_proved or process.is_paused()) and await _is_behind(standstill, process, goal):
            standstill = Standstill(process.folder)
            process.start(joining_flags({node.name: peer_url(node)}))
        now_s = time.monotonic()
        if await members.has_quorum(etcd, sponsor):
            quorum_at_s = now_s
        if not process.is_paused():
            heard_at_s = now_s
        if now_s - quorum_at_s > JOIN_PATIENCE_S or now_s - heard_at_s > PAUSED_S:
            break
        await asyncio.sleep(POLL_S)
    raise Unavailable("the copy was interrupted, and starts again")


async def _is_behind(standstill: Standstill, process: EtcdProcess, goal: members.Status) -> bool:
    """A log that has reached the goal may stand still only because nothing is being written."""
    if not await standstill.has_come():
        return False
    end = await asyncio.to_thread(read_log_end, process.folder)
    return end is not None and end.index <= goal.raft_index


async def _is_stuck(process: EtcdProcess, goal_index: int) -> bool:
    """etcd serves once it has applied its own announcement. If that came inside the copy, it does
    not notice, and announces itself again only after 7 s or a restart."""
    end = await asyncio.to_thread(read_log_end, process.folder)
    return end is not None and end.index > goal_index and not process.is_paused()
