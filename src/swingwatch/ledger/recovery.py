"""Work on a member's disk that no other node may see until it is done."""

import asyncio
import shutil
import time
from collections.abc import AsyncIterator, Mapping
from contextlib import AbstractAsyncContextManager, asynccontextmanager
from pathlib import Path

from msgspec.structs import replace

from swingwatch.arrays import STEP_S
from swingwatch.config import NodeContext
from swingwatch.ledger import keys, members
from swingwatch.ledger.chain import BrokenChain, Unavailable
from swingwatch.ledger.etcd import Etcd, Json, put
from swingwatch.ledger.process import EtcdProcess, hard_quota_bytes, joining_flags, peer_url
from swingwatch.ledger.scrub import Copy
from swingwatch.ledger.stored import head_writes
from swingwatch.ledger.wal import GENERATION_TERMS, LogEnd, commit_whole_log, read_log_end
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
    process.start({**flags, "initial-advertise-peer-urls": peer_url(context.node)})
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
    flags["election-timeout"] = 5 * context.config.ledger.heartbeat_ms  # the least that it accepts
    try:
        async with run_apart(context, binary, folder, flags):
            return True
    except (Unavailable, OSError):
        return False
    finally:
        shutil.rmtree(folder, ignore_errors=True)


def _log_end(folder: Path) -> LogEnd:
    if (end := read_log_end(folder)) is None:
        raise Unavailable(f"{folder} has no log")
    return end


def _run_as_only_voter(
    context: NodeContext, binary: Path, folder: Path, term: int
) -> AbstractAsyncContextManager[Etcd]:
    commit_whole_log(folder, term)
    size_bytes = (folder / "member" / "snap" / "db").stat().st_size
    quota_bytes = max(size_bytes, hard_quota_bytes(context.config.ledger)) + SPARE_BYTES
    flags = {"force-new-cluster": "true", "quota-backend-bytes": quota_bytes}
    return run_apart(context, binary, folder, flags)


async def hold_writes(context: NodeContext, binary: Path, folder: Path) -> None:
    """So that a lone voter acknowledges no record, and shows none, until another member votes."""
    term = _log_end(folder).term + UNHEARD_TERMS
    async with _run_as_only_voter(context, binary, folder, term) as etcd:
        [node] = etcd.members
        if (status := await members.status_of(etcd, node)) is None:
            raise Unavailable(f"etcd does not answer on {folder}")
        await members.allow_writes(etcd, node)
        await etcd.ask(node, "kv/txn", {"success": [put(keys.ALONE, b"")]}, Json, PATIENCE_S)
        await members.refuse_writes(etcd, node, status)


async def mark_loss(context: NodeContext, binary: Path, folder: Path) -> None:
    """Notes in the head that later records may have been lost, so that no writer uses their
    windows and versions again. Every member must be stopped."""
    pause = asyncio.create_task(asyncio.sleep(PAUSE_S))
    # The time also orders it after recoveries that this disk has never heard of.
    generation = max(_log_end(folder).generation + 1, min(int(time.time()), LATEST_S))
    async with _run_as_only_voter(context, binary, folder, generation * GENERATION_TERMS) as etcd:
        [node] = etcd.members
        try:
            head = await Copy(etcd, node).head()
        except BrokenChain as error:
            raise Unavailable(f"{folder} cannot be recovered from: {error}") from None
        await members.allow_reads(etcd, node)
        if head.sequence:
            await members.allow_writes(etcd, node)
            steps = head_writes(replace(head, lost_after=head.last_window_end))
            await etcd.ask(node, "kv/txn", {"success": steps}, Json, PATIENCE_S)
    await pause
