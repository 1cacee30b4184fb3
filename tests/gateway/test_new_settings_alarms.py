"""A gateway that takes new settings reads its alarms again."""

from msgspec.structs import replace
from support.alarms import book
from support.gateway import until
from support.records import notice


async def test_ck6_it_counts_no_alarms_until_it_has_read_them(rig):
    await rig.start(0)
    gateway = rig.gateways[0]
    await gateway.feed.started.wait()
    rig.publish(notice(amplitude=50), count=3)
    await until(lambda: book(rig).active())
    before, config = gateway.alarms, gateway.context.config
    rig.links[0].cut = True
    gateway.context.adopt(replace(config, gateway=replace(config.gateway, large_swing_mw=51)))
    await until(lambda: gateway.alarms is not before)
    lines = (await rig.get("/metrics")).body.decode().splitlines()
    counts = [float(line.split()[-1]) for line in lines if line.startswith("swingwatch_alarms{")]
    assert not counts or any(counts)
