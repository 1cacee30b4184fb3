"""`status --wait` hears of gateways that it cannot ask through the ledger."""

import asyncio

import pytest
from support.gateway import gateway_rig, until
from support.ledger import append_refusals, live_ledger

from swingwatch.cluster.readiness import wait_until_healthy
from swingwatch.ledger.presence import Heartbeat, exchange_heartbeats


@pytest.mark.slow
@pytest.mark.parametrize("certificate", [None, "the-company.pem"])
async def test_a_gateway_counts_only_by_a_new_heartbeat_that_says_it_serves(tmp_path, certificate):
    async with live_ledger(tmp_path) as cluster, cluster.client() as ledger:
        cluster.config.gateway.tls_certificate = certificate
        for node in cluster.config.with_role("gateway") if not certificate else ():
            node.host = "elsewhere.invalid"
        says = {"gateway-0": True, "gateway-1": True}

        async def work():
            while True:
                end = (await append_refusals(ledger, 1)).last_window_end
                for name, is_serving in list(says.items()):
                    await exchange_heartbeats(ledger.etcd, name, Heartbeat(end, 0, is_serving), 30)
                await asyncio.sleep(0.05)

        async def problems():
            found = await wait_until_healthy(cluster.context("operator"), 0)
            return [each for each in found.split("; ") if "gateway" in each or "window" in each]

        working = asyncio.create_task(work())
        try:
            assert await problems() == []
            says.clear()
            says["gateway-0"] = False
            await two_more_rounds(ledger)
            assert await problems() == ["gateway-0 has no current record", "gateway-1 is not heard"]
        finally:
            working.cancel()
            await asyncio.wait([working])


async def two_more_rounds(ledger):
    """Until the heartbeats that were under way have landed."""
    sequence = (await ledger.head()).sequence
    while (await ledger.head()).sequence < sequence + 2:
        await asyncio.sleep(0.02)


@pytest.mark.slow
async def test_a_gateways_heartbeat_says_what_its_health_check_says(tmp_path):
    async with gateway_rig(tmp_path) as rig:

        def says(text):
            return any(text in pair.value for pair in rig.shared.keys.values())

        rig.publish()
        await rig.start(0)
        await until(lambda: says(b'"is_serving":true'))
        rig.gateways[0]._failures["alarms"] = "They have failed."
        await until(lambda: says(b'"is_serving":false'))
        assert (await rig.get("/healthz")).status == 503


async def test_a_gateway_that_falls_back_to_loopback_does_not_say_that_it_serves(tmp_path):
    own = "certificates/cluster/gateway-0"
    async with gateway_rig(tmp_path, tls_certificate=f"{own}.pem", tls_key=f"{own}.key") as rig:
        rig.nodes[0].host = "gateway.invalid"  # it has no token, so it does not listen there
        rig.publish()
        await rig.start(0)
        await until(rig.gateways[0].is_serving)
        rig.shared.keys.clear()
        pairs = rig.shared.keys.values()  # a reservation may be written first
        (beat,) = await until(lambda: [pair for pair in pairs if b'"is_serving"' in pair.value])
        assert b'"is_serving":false' in beat.value
