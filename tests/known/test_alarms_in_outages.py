"""What was posted during an outage of the ledger should be logged afterwards."""

from support.gateway import until
from support.known import xfail_live
from support.records import notice

from tests.gateway.test_alarm_restarts import impatient, lose_disk, receiver  # noqa: F401
from tests.gateway.test_unrecorded_swings import SWING, cut_off, heal, hear, swing_alarms, told  # noqa: F401


@xfail_live(reason="AM1: an unrecorded alarm is lost with its disk, if no coordinator has it")
async def test_am1_an_unrecorded_alarm_outlives_its_gateways_disk(rig, told):  # noqa: F811
    await cut_off(rig, 0)
    await hear(rig, SWING)
    (rise,) = await until(told)
    await rig.stop(0)
    await lose_disk(rig)
    rig.links[0].cut = False
    await rig.start(0)
    rig.publish(SWING, count=40)
    await until(lambda: swing_alarms(rig))
    assert rise["id"] in [each.id for each in rig.gateways[0].alarms.log.history]


@xfail_live(reason="RG1: a gateway that may be apart from the other escalates under a second id")
async def test_rg1_an_alarm_that_gets_worse_in_an_outage_keeps_its_id(rig, told):  # noqa: F811
    rig.publish(notice("sustained", 0.7, 8), count=8)
    await cut_off(rig, 0)
    await hear(rig, SWING)
    await until(lambda: told() and told()[-1]["alarm"]["level"] == "emergency")
    assert len({each["alarm"]["id"] for each in told()}) == 1


@xfail_live(reason="BK9: an alarm that a restore loses is never ended, if no disk has it")
async def test_bk9_an_alarm_of_the_lost_log_is_ended(rig, told):  # noqa: F811
    rig.publish()
    head, entries = rig.shared.head, list(rig.shared.entries)
    rig.publish(SWING, count=8)
    await rig.start(0)
    await until(told)
    await rig.stop(0)
    await lose_disk(rig)
    rig.shared.head, rig.shared.entries, rig.shared.events = head, entries, []
    rig.end = head.last_window_end
    rig.publish(count=60)
    rig.publish(notice("sustained", 1.5, 50), count=8)  # its post shows that all is judged
    await rig.start(0)
    await until(lambda: told()[-1]["alarm"]["frequency_hz"] == 1.5)
    assert any(each["alarm"]["ended_at"] for each in told())
