"""The ledger's clients believe no member whose key has been revoked."""

import pytest
from msgspec.structs import replace
from support.ledger import eventually, live_ledger

from swingwatch.config import NodeContext
from swingwatch.ledger.etcd import Etcd
from swingwatch.ledger.members import status_of
from swingwatch.net.certificates import read_certificate


@pytest.mark.slow
async def test_tb2_neither_an_open_connection_nor_a_new_one_is_believed(tmp_path):
    async with live_ledger(tmp_path) as cluster:
        context = NodeContext(tmp_path, replace(cluster.config), "operator")
        async with Etcd(context) as etcd:
            leaked, sound, _ = etcd.members
            await eventually(lambda: status_of(etcd, leaked))
            files = cluster.context(leaked.name).credentials("ledger")
            context.config.revoked = [f"{read_certificate(files.certificate).serial_number:x}"]
            assert [await status_of(etcd, leaked) for _ in range(2)] == [None, None]
            await eventually(lambda: status_of(etcd, sound))
