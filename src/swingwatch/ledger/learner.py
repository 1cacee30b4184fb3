"""Sees a new member through from learner to voter."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress

from swingwatch.config import Node
from swingwatch.ledger import members
from swingwatch.ledger.chain import Unavailable
from swingwatch.ledger.etcd import Etcd
from swingwatch.ledger.process import EtcdProcess, joining_flags, peer_url
from swingwatch.ledger.wal import read_log_end

POLL_S = 0.1
JOIN_PATIENCE_S = 5.0  # without a quorum, before a join is given up
PAUSED_S = 10.0  # likewise, for a learner that is stopped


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
    may_restart, is_proved = True, False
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
        now_s = time.monotonic()
        if await members.has_quorum(etcd, sponsor):
            quorum_at_s = now_s
        if not process.is_paused():
            heard_at_s = now_s
        if now_s - quorum_at_s > JOIN_PATIENCE_S or now_s - heard_at_s > PAUSED_S:
            break
        await asyncio.sleep(POLL_S)
    raise Unavailable("the copy was interrupted, and starts again")


async def _is_stuck(process: EtcdProcess, goal_index: int) -> bool:
    """etcd serves once it has applied its own announcement. If that came inside the copy, it does
    not notice, and announces itself again only after 7 s or a restart."""
    end = await asyncio.to_thread(read_log_end, process.folder)
    return end is not None and end.index > goal_index and not process.is_paused()
