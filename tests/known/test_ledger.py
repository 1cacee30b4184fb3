"""Open bugs of the ledger, on real etcd."""

import asyncio
import contextlib
import copy
import socket
import sys

import pytest
from support.known import xfail_live
from support.ledger import append_refusals, eventually, live_ledger, refusal

from swingwatch.config import NodeContext
from swingwatch.ledger import upkeep
from swingwatch.ledger.chain import Unavailable
from swingwatch.ledger.client import Ledger

pytestmark = pytest.mark.slow


@xfail_live(reason="LG10: a full ledger stays full long after the stores return")
async def test_lg10_a_full_ledger_takes_records_soon_after_the_stores_return(stores):
    """The quota here is a sixteenth of the default, so 10 s stand for nearly three minutes."""
    await stores.stop()
    stores.config.ledger.quota_mib = 128
    async with live_ledger(stores.root, stores.config) as cluster, cluster.client() as ledger:
        head = await append_refusals(ledger, 1, areas=100)
        with contextlib.suppress(Unavailable):
            while True:
                batch = [refusal(head.sequence + k, areas=100) for k in range(256)]
                head = await ledger.append(head, batch, b"", timeout_s=10)
        head = await ledger.head(timeout_s=30)
        stores.start()
        await ledger.append(head, [refusal(head.sequence)], b"", timeout_s=10)


@contextlib.asynccontextmanager
async def behind_one_link(cluster, bytes_per_s):
    """A gateway's view of the ledger. All that it receives shares one narrow link."""
    config, link, relays = copy.deepcopy(cluster.config), asyncio.Lock(), set()

    async def carry(reader, writer, is_narrow):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while piece := await reader.read(1400):
                if is_narrow:
                    async with link:
                        await asyncio.sleep(len(piece) / bytes_per_s)
                writer.write(piece)

    async with contextlib.AsyncExitStack() as opened:
        for node in config.with_role("ledger"):

            async def relay(reader, writer, address=(node.host, node.port)):
                relays.add(asyncio.current_task())
                with contextlib.closing(writer), contextlib.suppress(asyncio.CancelledError):
                    far_reader, far_writer = await asyncio.open_connection(*address)
                    await asyncio.gather(
                        carry(reader, far_writer, False), carry(far_reader, writer, True)
                    )

            listener = socket.create_server((node.host, 0))
            node.port = listener.getsockname()[1]
            opened.callback((await asyncio.start_server(relay, sock=listener)).close)
        try:
            yield NodeContext(cluster.root, config, "gateway-0")
        finally:
            for task in relays:
                task.cancel()


@xfail_live(reason="CO7: repeated reads crowd each other out on a modest link")
async def test_co7_a_page_of_records_comes_over_a_link_that_carries_it_in_2_s(folder):
    async with live_ledger(folder) as cluster:
        async with cluster.client() as ledger:
            await append_refusals(ledger, 128, areas=300)
            size_bytes = sum(len(entry.body) for entry in await ledger.page(0))
        base64_bytes = size_bytes * 4 / 3
        async with behind_one_link(cluster, base64_bytes / 2) as far, Ledger(far) as ledger:
            await ledger.head(timeout_s=30)
            assert len(await asyncio.wait_for(ledger.page(0), 20)) == 128


@xfail_live(reason="OP14: one lost sealed segment breaks audits and backups for good")
async def test_op14_a_new_window_can_be_audited_after_old_records_were_lost(stores, monkeypatch):
    """The stores lose their disks, and the ledger survives."""
    monkeypatch.setattr(upkeep, "ROUND_S", 0.02)
    stores.config.ledger.quota_mib = 4

    async def audit(end):
        words = "-m", "swingwatch", "audit", "--dir", str(stores.root), "--window", str(end)
        pipes = {"stdout": asyncio.subprocess.PIPE, "stderr": asyncio.subprocess.STDOUT}
        process = await asyncio.create_subprocess_exec(sys.executable, *words, **pipes)
        return (await process.communicate())[0].decode()

    async with live_ledger(stores.root, stores.config) as cluster, cluster.client() as ledger:
        for _ in range(200):
            head = await append_refusals(ledger, 5, areas=1000)
            await asyncio.sleep(0.05)
        await eventually(lambda: asyncio.sleep(0, stores.stores["store-0"].disk.sealed.names))
        newest = refusal(head.sequence, areas=0)
        newest.contributing = [0, 1]
        await ledger.append(head, [newest], b"", timeout_s=30)
        assert "recomputed from" in await audit(newest.window.end)
        for name in list(stores.stores):
            await stores.wipe(name)
        stores.start()
        await stores.settled()
        assert "recomputed from" in (said := await audit(newest.window.end)), said


@xfail_live(reason="AD48: a member that is rejoining counts as the one bad disk")
async def test_ad48_the_ledger_heals_if_one_disk_is_lost_during_anothers_rejoin(
    folder, monkeypatch
):
    is_copying = asyncio.Event()

    async def never_finish(*_):
        is_copying.set()
        await asyncio.Event().wait()

    async with live_ledger(folder) as cluster, cluster.client() as ledger:
        await append_refusals(ledger, 10)
        rejoining, lost = sorted(set(cluster.names) - {await cluster.leader()})
        with monkeypatch.context() as patch:
            patch.setattr("swingwatch.ledger.keeper.catch_up", never_finish)
            await cluster.stop(rejoining)
            cluster.start(rejoining)
            await asyncio.wait_for(is_copying.wait(), 30)
            await cluster.stop(rejoining, lost)
        cluster.wipe(lost)
        cluster.start(rejoining, lost)
        with contextlib.suppress(TimeoutError):
            return await asyncio.wait_for(cluster.voting(), 20)
        raise AssertionError({each.report.problem for each in cluster.keepers.values()})
