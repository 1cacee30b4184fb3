"""Connections to real etcd that show no certificate."""

import asyncio
import ssl
from contextlib import suppress

import pytest
from support.ledger import append_refusals, live_ledger

from swingwatch.ledger import strangers
from swingwatch.net.tls import new_tls_context

pytestmark = pytest.mark.slow


def client_hello():
    with suppress(ssl.SSLWantReadError):
        context, sent = ssl.create_default_context(), ssl.MemoryBIO()
        context.wrap_bio(ssl.MemoryBIO(), sent, server_hostname="ledger-0").do_handshake()
    return sent.read()


async def is_ended(host, port, first_bytes, source="127.0.0.1"):
    reader, writer = await asyncio.open_connection(host, port, local_addr=(source, 0))
    writer.write(first_bytes)
    with suppress(TimeoutError):
        await asyncio.wait_for(reader.read(), 15)
    writer.close()
    return reader.at_eof()


async def test_js38_connections_with_no_certificate_are_ended(tmp_path, monkeypatch):
    monkeypatch.setattr(strangers, "LOOK_S", 0.5)
    async with live_ledger(tmp_path) as cluster, cluster.client() as ledger:
        member, hello = cluster.config.named("ledger-0"), client_hello()
        await append_refusals(ledger, 1)
        tls = new_tls_context(cluster.context("operator").credentials("ledger"), server=False)
        reader, writer = await asyncio.open_connection(
            member.host, member.port, ssl=tls, server_hostname=member.name
        )
        unanswered = [is_ended(member.host, member.port, first) for first in (b"", hello[:9])]
        stalled = is_ended(member.host, member.port, hello, source="127.0.0.251")  # no client's
        assert all(await asyncio.gather(*unanswered, stalled))
        writer.write(b"GET /version HTTP/1.0\r\n\r\n")  # it has been idle for as long
        assert b"etcdserver" in await reader.read()
        writer.close()

        crowd = range(2 * strangers.MOST_DOUBTFUL)
        ended = await asyncio.gather(*(is_ended(member.host, member.port, hello) for _ in crowd))
        assert ended.count(False) <= strangers.MOST_DOUBTFUL
        assert await ledger.head()
