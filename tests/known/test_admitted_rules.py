"""Open bugs of the alarm rules, the alarm log and the coordinators."""

import msgspec
from support.alarms import Shift, book, happenings
from support.gateway import until
from support.known import xfail_always, xfail_live
from support.records import mode, notice

from swingwatch.arrays import STEP_S
from swingwatch.gateway.alarms.book import Book
from swingwatch.gateway.alarms.log import Page
from swingwatch.gateway.recent import KEPT_RECORDS


@xfail_always(reason="AD21: the fall of a faint mode's damping raises no alarm")
def test_ad21_a_faint_mode_that_falls_from_8_to_1_percent_raises_an_alarm():
    """Under the same load noise, it grows by the root of the ratio of its dampings."""
    shift, loud = Shift(), mode(0.16, 7, amplitude=1.2)
    shift.ambient(20, loud, mode(0.6, 8, amplitude=0.2))
    assert shift.ambient(60, loud, mode(0.6, 1, amplitude=0.2 * 8**0.5))


@xfail_live(reason="AD41: old windows are not judged when the gateways start")
async def test_ad41_a_swing_of_an_hour_before_the_gateways_start_raises_its_alarm(rig):
    rig.publish(count=KEPT_RECORDS)
    rig.publish(notice("growing", amplitude=80), count=10)
    rig.publish(count=3600 // STEP_S)
    rig.publish(mode(0.25, 4), count=3)  # its alarm shows that the gateway has judged all it will
    await rig.start(0)
    await until(lambda: [alarm for alarm in book(rig).active() if alarm.kind == "low_damping"])
    assert ("raised", "growing") in await happenings(rig)


@xfail_live(reason="AD45: an older gateway misses changes that share an entry")
async def test_ad45_a_gateway_of_0_4_0_reads_every_alarm_that_a_new_one_logs(rig):
    """That release takes one change from each entry. The second gateway has yet to be upgraded."""
    await rig.start(0)
    rig.publish(notice("growing", 0.4, 80), notice("growing", 0.9, 80), count=10)
    await until(lambda: len(book(rig).active()) == 2)
    older = Book()
    for event in rig.shared.events:
        older.apply(msgspec.json.decode(event.value, type=Page).change)
    assert list(older.alarms) == list(book(rig).alarms)
