"""Requests to etcd's members that outlive their connections."""

import asyncio
import gc

import pytest

from swingwatch.ledger.connections import Connections

pytestmark = pytest.mark.slow


async def test_a_request_that_closing_overtakes_logs_no_error(cluster, caplog):
    context = cluster.context("coordinator-0")
    connections = Connections(context)
    attempt = connections.send(cluster.context("ledger-0").node, "v3/maintenance/status", b"{}", 1)
    await connections.close()
    await asyncio.wait([attempt.task])
    del attempt
    gc.collect()
    assert "never retrieved" not in caplog.text
