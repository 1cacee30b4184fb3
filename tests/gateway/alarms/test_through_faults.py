"""After any faults, the receiver and both gateways hold the same alarms."""

import random
from functools import partial

import pytest
from support.alarms import book
from support.gateway import until
from support.records import notice

from swingwatch.alarms.book import ShelvedBand, Shelving
from tests.gateway.alarms.test_restarts import impatient, lose_disk, receiver  # noqa: F401
from tests.gateway.alarms.test_unrecorded_swings import SMALL, SWING, agree, desk, heal, hear, told  # noqa: F401


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(4))
async def test_one_swing_has_one_alarm_through_random_faults(rig, receiver, told, seed):  # noqa: F811
    """Gaps, shelvings, liars, outages, restarts and lost disks."""
    chance, missed = random.Random(seed), []

    def posts():
        return [each for each in told() if abs(each["alarm"]["frequency_hz"] - 0.7) < 0.1]

    def held():
        own = {each["alarm"]["id"] for each in posts()}
        return [level for key, level in desk(receiver.taken).up(rig.now_s).items() if key in own]

    async def windows(count, *swings, **fields):
        if not rig.links[0].cut:
            rig.publish(*swings, count=count, **fields)
            await rig.settled()
        else:
            await hear(rig, *swings, count=count, **fields)
            missed.append(partial(rig.publish, *swings, count=count, **fields))

    async def switch_the_ledger(*swings):
        if rig.links[0].cut:
            for link in rig.links:
                link.cut = False
            await rig.settled()
            while missed:
                missed.pop(0)()
            await windows(8, *swings)
            await heal(rig, told)
        else:
            for link in rig.links:
                link.cut = True
            rig.now_s += 10
            missed.append(partial(rig.publish, *swings, count=5))

    async def fault(*swings):
        kind, number = (
            chance.choice(["gap", "shelf", "liar", "ledger", "restart"]),
            chance.randrange(2),
        )
        if kind == "gap":
            await windows(
                chance.randint(1, 20), silent=rig.config.area_ids(), reason="too_few_areas"
            )
        elif kind == "shelf" and not rig.links[0].cut:
            times = {
                "at": rig.now_s,
                "until": rig.now_s + chance.choice([0, 10, 600]),
                "by": "desk",
            }
            band = ShelvedBand(from_hz=0.6, to_hz=0.8, **times)  # it spares only a large swing
            change = band if SWING in swings else Shelving(areas=[1, 2], **times)
            await rig.gateways[number].alarms.shelve(change)
        elif kind == "liar":
            lie = notice("growing", chance.uniform(1, 2), 90, [5], confirmed=False)
            await windows(6, *swings, lie)
        elif kind == "ledger":
            await switch_the_ledger(*swings)
        else:
            await rig.stop(number)
            if number == 0 and chance.random() < 0.5:
                await lose_disk(rig)
            await rig.start(number)
            await rig.settled()

    rig.publish()
    await rig.start(0, 1)
    await windows(1)
    if seed % 2:
        await switch_the_ledger()
    for swing, level in (SMALL, "alert"), (SWING, "emergency"):
        await windows(8, swing)
        for _ in range(6):
            await fault(swing)
            await windows(chance.randint(1, 6), swing)
            await until(lambda: set(held()) == {level})  # noqa: B023
    assert not any(each["alarm"]["ended_at"] for each in posts() if each["alarm"]["recorded"])
    for _ in range(3):
        await windows(10)
        await fault()
    if rig.links[0].cut:
        await switch_the_ledger()
    await windows(30)
    await heal(rig, told)
    logged = [each for each in posts() if each["alarm"]["recorded"]]
    assert len({each["alarm"]["id"] for each in logged}) == 1 and logged[-1]["event"] == "cleared"
    await agree(rig, receiver)
    assert not [each for each in book(rig).active() if each.confirmed and each.frequency_hz]
