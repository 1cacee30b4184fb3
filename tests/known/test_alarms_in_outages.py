"""What was posted during an outage of the ledger should be logged afterwards."""

from support.gateway import until
from support.known import xfail_live
from support.records import notice

from swingwatch.alarms.book import ShelvedBand
from tests.gateway.test_alarm_restarts import impatient, lose_disk, receiver  # noqa: F401
from tests.gateway.test_outage_edges import lose_the_ledger
from tests.gateway.test_unrecorded_swings import SWING, cut_off, heal, hear, swing_alarms, told  # noqa: F401


@xfail_live(reason="AM1: an unrecorded alarm is lost with its gateway's disk")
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


@xfail_live(reason="AM1: a gateway that starts without the ledger raises a second alarm")
async def test_am1_a_gateway_that_starts_in_an_outage_knows_the_alarm_that_is_up(rig, told):  # noqa: F811
    rig.publish(SWING, count=8)
    await rig.start(0)
    await until(told)
    await rig.stop(0)
    await lose_disk(rig)
    rig.links[0].cut = True
    rig.now_s += 20
    await rig.start(0)
    await until(rig.gateways[0].alarms.silence.active)
    await hear(rig, SWING)
    assert not rig.gateways[0].alarms.unrecorded.alarms


@xfail_live(reason="RG1: an alarm that gets worse in an outage is posted under a second id")
async def test_rg1_an_alarm_that_gets_worse_in_an_outage_keeps_its_id(rig, told):  # noqa: F811
    rig.publish(notice("sustained", 0.7, 8), count=8)
    await cut_off(rig, 0)
    await hear(rig, SWING)
    await until(lambda: told() and told()[-1]["alarm"]["level"] == "emergency")
    assert len({each["alarm"]["id"] for each in told()}) == 1


@xfail_live(reason="BK9: an alarm that a restore loses is never ended at the webhook")
async def test_bk9_an_alarm_of_the_lost_log_is_ended(rig, told):  # noqa: F811
    rig.publish()
    head, entries = rig.shared.head, list(rig.shared.entries)
    rig.publish(SWING, count=8)
    await rig.start(0)
    await until(told)
    await rig.stop(0)
    rig.shared.head, rig.shared.entries, rig.shared.events = head, entries, []
    rig.end = head.last_window_end
    rig.publish(count=60)
    rig.publish(notice("sustained", 1.5, 50), count=8)  # its post shows that all is judged
    await rig.start(0)
    await until(lambda: told()[-1]["alarm"]["frequency_hz"] == 1.5)
    assert any(each["alarm"]["ended_at"] for each in told())


@xfail_live(reason="WB10: after an outage, the log has a swing's alarm once for each gateway")
async def test_wb10_the_log_has_one_alarm_for_a_swing_of_an_outage(rig, told):  # noqa: F811
    await cut_off(rig, 0, 1)
    await hear(rig, SWING)
    rig.publish(count=10)
    rig.publish(SWING, count=30)
    await heal(rig, told)
    history = rig.gateways[0].alarms.log.history
    assert len({each.alarm.id for each in history if each.alarm.frequency_hz}) == 1


@xfail_live(reason="WC4: a gateway that starts in an outage knows no shelving")
async def test_wc4_shelving_holds_over_a_restart_in_an_outage(rig, told):  # noqa: F811
    rig.publish()
    await rig.start(0)
    await rig.settled()
    band = ShelvedBand(from_hz=0.6, to_hz=0.8, at=rig.now_s, until=rig.now_s + 3600, by="desk")
    await rig.gateways[0].alarms.shelve(band)
    await lose_the_ledger(rig)
    await rig.stop(0)
    await rig.start(0)
    await hear(rig, notice("sustained", 0.7, 8))
    assert not rig.gateways[0].alarms.unrecorded.alarms
