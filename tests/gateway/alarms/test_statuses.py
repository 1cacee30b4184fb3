"""An area that drops samples, or loses one of its streams, raises an alarm."""

import asyncio

import pytest
from msgspec.structs import replace
from support.alarms import book, happenings
from support.gateway import until

from swingwatch.archive.backlog import Backlog
from swingwatch.gateway.alarms import statuses
from swingwatch.protocol.status import AreaStatus, Delivery

DROPPED = Backlog(dropped=((1_799_100_000, 1_799_100_170),))


def streams(*good_pct):
    return [Delivery(name=f"pdc-{n}", good_pct=pct, latency_ms=5) for n, pct in enumerate(good_pct)]


@pytest.fixture
async def heard(rig, monkeypatch):
    """The areas' statuses, as both gateways have them."""
    monkeypatch.setattr(statuses, "LOOK_EVERY_S", 0.01)
    areas = {n: AreaStatus(n, True, sensors=96, usable_sensors=96) for n in range(4)}
    rig.publish()
    await rig.start(0, 1)
    for gateway in rig.gateways.values():
        gateway.coordinators.areas = lambda: areas
    return areas


async def test_dropped_samples_raise_one_alarm_that_each_further_area_renews(rig, heard):
    heard[3].backlog = DROPPED
    (alarm,) = await until(lambda: book(rig).active())
    assert alarm.text == (
        "Samples were dropped, in area 3. area 3: No store will get its samples of"
        " 2027-01-04 22:00:00 UTC for 170.0 s."
    )
    heard[1].backlog = DROPPED
    rig.publish(count=61)
    await until(lambda: book(rig).active()[0].areas == [1, 3])
    heard[1].backlog, heard[3].backlog, heard[3].connected = Backlog(), Backlog(), False
    rig.publish(count=61)
    await until(lambda: book(rig).active()[0].areas == [3])
    heard[3].connected = True
    rig.publish(count=61)
    await until(lambda: not book(rig).active())
    told = [event for event, _ in await happenings(rig)]
    assert told == ["raised", "escalated", "updated", "cleared"]


async def test_an_area_that_falls_behind_raises_an_alarm_before_it_drops_anything(rig, heard):
    heard[1].backlog, heard[2].backlog = Backlog(20, True), Backlog(45, True)
    (alarm,) = await until(lambda: book(rig).active())
    assert (alarm.kind, alarm.areas) == ("samples_waiting", [2])
    assert alarm.text.endswith("area 2: 45 s of its samples wait on its disk.")
    heard[2].backlog = Backlog()
    rig.publish(count=61)
    await until(lambda: not book(rig).active())


async def test_an_area_that_has_left_the_cluster_keeps_no_alarm_up(rig, heard):
    heard[9] = AreaStatus(9, True, backlog=DROPPED)
    await until(lambda: book(rig).active())
    del heard[9]
    rig.publish(count=61)
    await until(lambda: not book(rig).active())


async def test_a_liar_that_comes_and_goes_cannot_fill_the_log(rig, heard):
    for backlog in [DROPPED, Backlog()] * 5:
        heard[0].backlog = backlog
        rig.publish()
        await asyncio.sleep(0.05)
    assert await happenings(rig) == [("raised", "samples_dropped")]


async def test_the_loss_of_one_of_two_concentrators_raises_an_alarm(rig, heard):
    heard[1].streams, heard[1].usable_sensors = streams(0, *[100] * 95), 95  # one PMU of many
    heard[2].streams, heard[2].usable_sensors = streams(0, 100), 48
    (alarm,) = await until(lambda: book(rig).active())
    assert (alarm.kind, alarm.areas) == ("stream_lost", [2]) and "pdc-0" in alarm.text


async def test_uw5_an_area_that_loses_its_only_stream_raises_an_alarm(rig, heard):
    heard[1] = AreaStatus(1, True, streams=streams(0), is_starting=True)
    heard[2].streams, heard[2].usable_sensors = streams(40), 0
    heard[3] = AreaStatus(3, True, streams=streams(0))  # it has never had a frame
    (alarm,) = await until(lambda: book(rig).active())
    assert (alarm.kind, alarm.areas) == ("stream_lost", [2, 3])


async def test_js56_a_second_concentrator_that_never_sent_raises_an_alarm(rig, heard):
    heard[1].streams = streams(0, *[100] * 5)  # one of many
    heard[2].streams = streams(0, 100)
    heard[3].streams, heard[3].is_starting = streams(0, 100), True
    (alarm,) = await until(lambda: book(rig).active())
    assert (alarm.kind, alarm.areas) == ("stream_lost", [2]) and "pdc-0" in alarm.text


async def test_an_area_whose_sensors_all_work_has_not_lost_its_only_stream(rig, heard):
    heard[1].streams = streams(0)  # its first look, before the meter had a whole second
    heard[2].streams, heard[2].usable_sensors = streams(40), 40
    (alarm,) = await until(lambda: book(rig).active())
    assert (alarm.kind, alarm.areas) == ("stream_lost", [2])


COPIES = [Delivery("first", None, 0, True), Delivery("second", 5, 100, True)]
HALVED = {"streams": streams(0, 100), "usable_sensors": 48}


@pytest.mark.parametrize(
    ("fault", "worse"),
    [
        ({"streams": COPIES}, {"usable_sensors": 0}),
        ({"absent_half": "standby-2"}, {"absent_half": "", "usable_sensors": 0}),
        (HALVED, {"sensors": 48}),
        (HALVED, {"sensors": 0, "usable_sensors": 0, "streams": [], "is_starting": True}),
    ],
    ids=["last concentrator", "last half", "restarted", "restarting"],
)
async def test_uw6_a_further_fault_clears_no_alarm(rig, heard, fault, worse):
    sound, heard[2] = heard[2], replace(heard[2], **fault)
    (alarm,) = await until(lambda: book(rig).active())
    heard[2] = replace(heard[2], **worse)
    rig.publish(count=61)
    await rig.settled()
    await asyncio.sleep(0.05)
    assert book(rig).active() == [alarm]
    heard[2] = sound
    await until(lambda: not book(rig).active())


async def test_an_area_whose_first_look_finds_no_stream_raises_no_alarm(rig, heard, monkeypatch):
    """Its next assessment, 10 s later, finds it. The alarm would stay up for two minutes."""
    monkeypatch.setattr(statuses, "LOOKS_TO_RISE", 100)
    heard[2].streams, heard[2].usable_sensors = streams(0), 0
    await until(lambda: rig.gateways[0].alarms._statuses._looks_lost.get(2, 0) > 3)
    heard[2].streams, heard[2].usable_sensors = streams(30), 96
    assert await happenings(rig) == []
