"""Open bugs of the ledger's members, on real etcd."""

import asyncio
import signal
from contextlib import closing, suppress

import pytest
from support.known import xfail_live
from support.ledger import append_refusals, eventually, flip, live_ledger, saved

from swingwatch.ledger import keys, scrub
from swingwatch.ledger.chain import Unavailable
from swingwatch.ledger.members import has_quorum
from tests.ledger.test_centres import BACKUP, two_centres
from tests.ledger.test_damage import FIRST, from_first

pytestmark = pytest.mark.slow


@xfail_live(reason="JS41: one member is believed that an index key is absent")
async def test_js41_a_flipped_index_key_hides_no_record_after_etcd_restarts(tmp_path, monkeypatch):
    async with live_ledger(tmp_path) as cluster, cluster.client() as ledger:
        await append_refusals(ledger, 10)
        served = (await ledger.page(0))[5]
        await saved(cluster, ledger, FIRST)
        monkeypatch.setattr(scrub.Scrub, "damage", "")  # or the member would mend itself meanwhile
        flip(cluster, FIRST, keys.slot(served.slot), 7)
        cluster.signal(FIRST, signal.SIGKILL)
        await eventually(lambda: has_quorum(ledger.etcd, cluster.config.named(FIRST)))
        assert await from_first(ledger, ledger.get("window", served.slot.end)) == served


@xfail_live(reason="PR3: the start gate wants three of the four disks")
async def test_pr3_a_centre_that_returns_on_empty_disks_rejoins(tmp_path):
    async with two_centres(tmp_path, witness=False) as cluster, cluster.client() as ledger:
        head, found = await append_refusals(ledger, 5), None
        await cluster.stop(*BACKUP)
        for name in BACKUP:
            cluster.wipe(name)
        cluster.start(*BACKUP)
        with suppress(Unavailable):
            found = await ledger.head(timeout_s=20)
        assert found == head


@xfail_live(reason="JS38: etcd waits for ever for a client's handshake")
async def test_js38_a_connection_that_never_begins_tls_is_closed(tmp_path):
    async with live_ledger(tmp_path) as cluster:
        member = cluster.config.named(FIRST)
        reader, writer = await asyncio.open_connection(member.host, member.port)
        with closing(writer):
            with suppress(TimeoutError):
                await asyncio.wait_for(reader.read(), 15)
            assert reader.at_eof()
