import asyncio
import os
import random
from collections import Counter

import pytest

from swingwatch.cluster.local import create_local, lay_out, private_loopback_subnet
from swingwatch.config import NodeContext, load_config
from swingwatch.net.tls import tls_context


@pytest.mark.parametrize("areas", [20, 39, 40, 401, 1000])
def test_no_machine_holds_more_than_half_the_hostile_budget(areas):
    config = lay_out(areas, "127.9.9", 8000)
    crowd = Counter(node.machine for node in config.with_role("area"))
    assert max(crowd.values()) <= config.hostile_budget / 2
    assert config.area_ids() == list(range(areas))


def test_the_first_machine_holds_one_of_everything():
    nodes = lay_out(40, "127.9.9", 8000).nodes
    roles = Counter(node.role for node in nodes if node.machine == "machine-0")
    assert roles == {"coordinator": 1, "ledger": 1, "store": 1, "gateway": 1, "area": 2}


async def handshake(server, client, host):
    """What the server says to the client, which is nothing if it refuses the certificate."""

    def greet(_, writer):
        writer.write(b"hello")
        writer.close()

    async with await asyncio.start_server(
        greet, host, 0, ssl=tls_context(server, server=True)
    ) as listener:
        port = listener.sockets[0].getsockname()[1]
        try:
            reader, writer = await asyncio.open_connection(
                host, port, ssl=tls_context(client, server=False)
            )
            greeting = await reader.read()
            writer.close()
        except OSError:
            return b""
    return greeting


async def test_the_ledger_admits_coordinators_and_never_areas(tmp_path):
    config = create_local(tmp_path, 4, 8000)
    assert load_config(tmp_path) == config
    ledger, coordinator, area = (
        NodeContext(tmp_path, config, name) for name in ("ledger-1", "coordinator-0", "area-0")
    )
    etcd, host = ledger.credentials("ledger"), ledger.node.host
    assert await handshake(etcd, coordinator.credentials("ledger"), host) == b"hello"
    assert not area.credentials("ledger").key.exists()
    own = area.credentials()
    assert await handshake(etcd, type(own)(etcd.authority, own.certificate, own.key), host) == b""
    assert own.key.stat().st_mode & 0o077 == 0


def test_two_clusters_that_draw_the_same_addresses_do_not_both_get_them(monkeypatch):
    monkeypatch.setattr(random, "SystemRandom", lambda: random.Random(os.getpid()))
    assert private_loopback_subnet() != private_loopback_subnet()
