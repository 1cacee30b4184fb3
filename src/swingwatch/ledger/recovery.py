"""Work on a member's disk that no other node may see until it is done."""

import asyncio
import shutil
import time
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager
from pathlib import Path

from msgspec.structs import replace

from swingwatch.arrays import STEP_S
from swingwatch.config import NodeContext
from swingwatch.ledger import keys, members
from swingwatch.ledger.chain import BrokenChain, Unavailable
from swingwatch.ledger.disk import Disk
from swingwatch.ledger.etcd import Etcd, Json, put
from swingwatch.ledger.process import EtcdProcess, hard_quota_bytes, joining_flags, peer_url
from swingwatch.ledger.scrub import Copy
from swingwatch.ledger.stored import head_writes
from swingwatch.ledger.wal import GENERATION_TERMS, Log
from swingwatch.net.addresses import free_port

PATIENCE_S = 30.0
POLL_S = 0.05
PAUSE_S = STEP_S + 0.5  # a window closes in this time, which the lost ledger cannot have recorded
SPARE_BYTES = 64 << 20  # beyond the database's size, since a full ledger must take the mark too
UNHEARD_TERMS = 10_000  # that an absent disk may be ahead by, after elections among the others
LATEST_S = 1 << 32  # so that no clock makes a term overflow


@asynccontextmanager
async def run_apart(
    context: NodeContext, binary: Path, folder: Path, flags: Mapping[str, object]
) -> AsyncIterator[Etcd]:
    """Runs etcd alone on spare loopback ports, where no node of the cluster can reach it."""
    apart = replace(context.node, host="127.0.0.1", port=free_port(), peer_port=free_port())
    alone = NodeContext(context.root, replace(context.config, nodes=[apart]), context.name)
    process = EtcdProcess(alone, binary, folder)
    timers = {"heartbeat-interval": 20, "election-timeout": 100}  # it waits for no other member
    process.start({**flags, **timers, "initial-advertise-peer-urls": peer_url(context.node)})
    try:
        async with Etcd(alone) as etcd:
            give_up_s = asyncio.get_running_loop().time() + PATIENCE_S
            while not await members.has_quorum(etcd, apart):
                if not process.is_alive() or asyncio.get_running_loop().time() > give_up_s:
                    raise Unavailable(f"etcd does not start on {folder}: {process.last_words()}")
                await asyncio.sleep(POLL_S)
            yield etcd
    finally:
        process.stop()


async def starts_when_empty(context: NodeContext, binary: Path, folder: Path) -> bool:
    """Whether etcd can run on this machine and volume at all. It uses `folder`, and removes it."""
    shutil.rmtree(folder, ignore_errors=True)
    flags = joining_flags({context.name: peer_url(context.node)}, token="trial")
    try:
        async with run_apart(context, binary, folder, flags):
            return True
    except (Unavailable, OSError):
        return False
    finally:
        shutil.rmtree(folder, ignore_errors=True)


async def make_only_voter(
    context: NodeContext, binary: Path, *, has_lost: bool, promotes: bool = False
) -> int:
    """Every member must be stopped. It works on a copy, which takes the disk's place only once
    etcd has started on it in the ordinary way. Gives its generation.

    Raises Unavailable or OSError.
    """
    disk, pause = Disk(context), asyncio.create_task(asyncio.sleep(PAUSE_S * has_lost))
    try:
        folder = await asyncio.to_thread(disk.begin_draft)
        log = await asyncio.to_thread(Log, folder)
        # The time also orders it after recoveries that this disk has never heard of.
        generation = max(log.end.generation + 1, min(int(time.time()), LATEST_S))
        is_new = has_lost or promotes
        term = generation * GENERATION_TERMS if is_new else log.end.term + UNHEARD_TERMS
        log.commit_all(term)
        size_bytes = (folder / "member" / "snap" / "db").stat().st_size
        quota_bytes = max(size_bytes, hard_quota_bytes(context.config.ledger)) + SPARE_BYTES
        flags = {"quota-backend-bytes": quota_bytes}
        async with run_apart(context, binary, folder, flags | {"force-new-cluster": 1}) as etcd:
            if promotes:
                await _mark_promotion(etcd)
            if has_lost:
                await _mark_loss(etcd)
            else:
                await _hold_writes(etcd)
        newest = (await asyncio.to_thread(disk.holdings)).newest
        async with run_apart(context, binary, folder, flags) as etcd:
            [node] = etcd.members
            head, voters = await Copy(etcd, node).head(), await members.list_members(etcd, node)
        if len(voters) != 1 or (newest and head.sequence < newest.sequence):
            raise BrokenChain(f"its copy has {len(voters)} members and {head.sequence} records")
        await asyncio.to_thread(disk.sync_draft)
        await pause
        disk.approve_draft()  # not in a thread, which could outlive a stop that drops the draft
        return term // GENERATION_TERMS
    except BrokenChain as error:
        raise Unavailable(f"{disk.etcd} cannot be recovered from: {error}") from None
    finally:
        pause.cancel()
        disk.settle_draft()


async def _mark_promotion(etcd: Etcd) -> None:
    [node] = etcd.members
    await members.allow_writes(etcd, node)
    mark = {"key": keys.PROMOTED, "value": node.site.encode()}
    await etcd.ask(node, "kv/put", mark, Json, PATIENCE_S)


async def _hold_writes(etcd: Etcd) -> None:
    """So that a lone voter acknowledges no record, and shows none, until another member votes."""
    [node] = etcd.members
    if (status := await members.status_of(etcd, node)) is None:
        raise Unavailable("etcd does not answer on a copy of this disk")
    await members.allow_writes(etcd, node)
    await etcd.ask(node, "kv/txn", {"success": [put(keys.ALONE, b"")]}, Json, PATIENCE_S)
    await members.refuse_writes(etcd, node, status)


async def _mark_loss(etcd: Etcd) -> None:
    """Notes in the head that later records may have been lost, so that no writer uses their
    windows and versions again."""
    [node] = etcd.members
    head = await Copy(etcd, node).head()
    await members.allow_reads(etcd, node)
    if head.sequence:
        await members.allow_writes(etcd, node)
        steps = head_writes(replace(head, lost_after=head.last_window_end))
        await etcd.ask(node, "kv/txn", {"success": steps}, Json, PATIENCE_S)
