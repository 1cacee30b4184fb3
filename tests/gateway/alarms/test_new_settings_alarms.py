"""A gateway that takes new settings keeps its alarms, and goes on seeing the grid."""

import pytest
from msgspec.structs import replace
from support.alarms import book
from support.gateway import until
from support.records import notice

from swingwatch.alarms.judge import Judge


async def test_ck6_it_counts_no_alarms_until_it_has_read_them(rig):
    await rig.start(0)
    gateway = rig.gateways[0]
    await gateway.feed.started.wait()
    rig.publish(notice(amplitude=50), count=3)
    await until(lambda: book(rig).active())
    config = gateway.context.config
    rig.links[0].cut = True
    gateway.context.adopt(replace(config, gateway=replace(config.gateway, large_swing_mw=51)))
    lines = (await rig.get("/metrics")).body.decode().splitlines()
    counts = [float(line.split()[-1]) for line in lines if line.startswith("swingwatch_alarms{")]
    assert not counts or any(counts)


async def give_a_label(gateway):
    config = gateway.context.config
    nodes = [replace(n, label="Coast") if n.name == "area-1" else n for n in config.nodes]
    gateway.context.adopt(replace(config, nodes=nodes))
    await until(lambda: gateway.alarms._names[1] == "Coast")


async def test_rb1_an_emergency_outlasts_a_new_label_while_there_is_no_ledger(rig):
    rig.publish(notice("sustained", 0.7, 50), count=8)
    await rig.start(0)
    await rig.settled()
    await until(lambda: rig.gateways[0].alarms.grid().state == "emergency")
    rig.links[0].cut = True
    await give_a_label(rig.gateways[0])
    assert (await rig.get("/v1/swings")).json["state"] == "emergency"


@pytest.mark.parametrize("limit_mw", [None, 51])
async def test_rb6_it_sees_the_grid_throughout_a_new_label_or_limit(rig, monkeypatch, limit_mw):
    rig.publish(count=30)
    await rig.start(0)
    await rig.settled()
    gateway, seen = rig.gateways[0], []

    def look_and_see(*arguments, see=Judge.see):
        seen.append(bool(gateway.recent.newest) and gateway.alarms.grid().current)
        return see(*arguments)

    monkeypatch.setattr(Judge, "see", look_and_see)
    await give_a_label(gateway)
    if limit_mw:
        config = gateway.context.config
        settings = replace(config.gateway, large_swing_mw=limit_mw)
        gateway.context.adopt(replace(config, gateway=settings))
        await until(lambda: gateway.alarms.log.notes.thresholds.get("large_swing_mw") == limit_mw)
    rig.publish()
    await rig.settled()
    assert len(seen) > 30 * bool(limit_mw) and all(seen)
