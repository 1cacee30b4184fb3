"""Open bugs of the ledger's members, on real etcd."""

import asyncio
from contextlib import closing, suppress

import pytest
from support.known import xfail_live
from support.ledger import append_refusals, live_ledger

from swingwatch.ledger.chain import Unavailable
from tests.ledger.test_centres import MAIN, return_empty, two_centres
from tests.ledger.test_damage import FIRST
from tests.ledger.test_strangers import client_hello

pytestmark = pytest.mark.slow


@xfail_live(reason="JS38: the keeper cannot tell a stalled handshake from a little-used connection")
async def test_js38_a_connection_that_never_finishes_tls_is_closed(tmp_path):
    async with live_ledger(tmp_path) as cluster:
        member = cluster.config.named(FIRST)
        reader, writer = await asyncio.open_connection(member.host, member.port)
        with closing(writer):
            writer.write(client_hello())
            with suppress(TimeoutError):
                await asyncio.wait_for(reader.read(), 15)
            assert reader.at_eof()


@xfail_live(reason="PR3: the empty first centre may have been promoted meanwhile")
async def test_pr3_a_first_centre_that_returns_on_empty_disks_rejoins(tmp_path):
    async with two_centres(tmp_path, witness=False) as cluster, cluster.client() as ledger:
        head, found = await append_refusals(ledger, 5), None
        await return_empty(cluster, MAIN)
        with suppress(Unavailable):
            found = await ledger.head(timeout_s=20)
        assert found == head
