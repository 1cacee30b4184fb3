"""Large answers, on a link that takes seconds to carry them."""

import asyncio
import contextlib
import copy
import socket

import pytest
from support.ledger import append_refusals

from swingwatch.config import NodeContext
from swingwatch.ledger import keys
from swingwatch.ledger.client import Ledger
from swingwatch.ledger.etcd import Range, past

pytestmark = pytest.mark.slow


@contextlib.asynccontextmanager
async def behind_one_link(cluster, bytes_per_s, names=None):
    """A gateway's view of the ledger. What those members send it shares one narrow link."""
    config, link, relays = copy.deepcopy(cluster.config), asyncio.Lock(), set()

    async def carry(reader, writer, is_narrow):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while piece := await reader.read(1400):
                if is_narrow:
                    async with link:
                        await asyncio.sleep(len(piece) / bytes_per_s)
                writer.write(piece)

    async with contextlib.AsyncExitStack() as opened:
        for node in map(config.named, names or cluster.names):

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


@pytest.fixture
async def page_bytes(ledger):
    """Of 128 records, in base64."""
    await append_refusals(ledger, 128, areas=300)
    return sum(len(entry.body) for entry in await ledger.page(0)) * 4 / 3


@pytest.mark.parametrize("takes_s", [2, 6])
async def test_a_page_comes_although_the_link_takes_seconds(cluster, page_bytes, takes_s):
    async with behind_one_link(cluster, page_bytes / takes_s) as far, Ledger(far) as ledger:
        await ledger.head(timeout_s=30)
        assert len(await asyncio.wait_for(ledger.page(0), 10 * takes_s)) == 128


async def test_one_member_is_waited_for_while_its_answer_arrives(cluster, page_bytes):
    everything = {"key": keys.RECORDS, "range_end": past(keys.RECORDS)}
    async with behind_one_link(cluster, page_bytes / 5) as far, Ledger(far) as ledger:
        found = await ledger.etcd.ask(ledger.etcd.members[0], "kv/range", everything, Range)
    assert len(found.kvs) == 128


async def test_a_member_behind_a_narrow_link_does_not_hold_up_a_read(cluster, page_bytes):
    narrow = behind_one_link(cluster, page_bytes / 60, cluster.names[:1])
    async with narrow as far, Ledger(far) as ledger:
        await ledger.etcd.ask(ledger.etcd.members[0], "kv/range", {"key": keys.NOTHING}, Range, 30)
        assert len(await asyncio.wait_for(ledger.page(0), 20)) == 128
