"""Open bugs of the ledger's members, on real etcd."""

import asyncio
from contextlib import closing, suppress

import pytest
from support.known import xfail_live
from support.ledger import live_ledger

from tests.ledger.test_damage import FIRST

pytestmark = pytest.mark.slow


@xfail_live(reason="JS38: etcd waits for ever for a client's handshake")
async def test_js38_a_connection_that_never_begins_tls_is_closed(tmp_path):
    async with live_ledger(tmp_path) as cluster:
        member = cluster.config.named(FIRST)
        reader, writer = await asyncio.open_connection(member.host, member.port)
        with closing(writer):
            with suppress(TimeoutError):
                await asyncio.wait_for(reader.read(), 15)
            assert reader.at_eof()
