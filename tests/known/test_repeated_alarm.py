"""A change of an alarm that is posted twice should be the same both times."""

import shutil

from support.gateway import until
from support.known import xfail_live

from tests.gateway.test_alarm_restarts import impatient, receiver  # noqa: F401


@xfail_live(reason="CK1: a gateway that lost its disk posts one id with two times and texts")
async def test_ck1_a_rise_that_is_posted_again_is_the_same(rig, impatient, receiver):  # noqa: F811
    def posts(event):
        own = (each for each in receiver.taken if each["alarm"]["gateway"] == "gateway-0")
        return [each for each in own if each["event"] == event]

    rig.publish()
    await rig.start(0)
    await until(lambda: rig.gateways[0].alarms.log.notes.reserved)
    rig.links[0].cut = True
    rig.publish(count=10)
    (first,) = await until(lambda: posts("raised"))
    await rig.stop(0)
    shutil.rmtree(rig.root / "data" / "gateway-0")
    rig.links[0].cut = False
    await rig.start(0)
    await until(lambda: posts("cleared"))
    assert all(each == first for each in posts("raised") if each["id"] == first["id"])
