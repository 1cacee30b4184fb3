"""The screens do not wait for the alarm log, and the log gets what they showed."""

import asyncio
import random

import pytest
from support.alarms import acknowledge, book, happenings, post
from support.gateway import until
from support.records import mode, notice

from swingwatch.alarms.judge import alarm_events
from swingwatch.gateway.alarms import ahead
from swingwatch.gateway.decoding import decode_record
from swingwatch.gateway.tokens import add_token

SWING = notice(hz=0.6, amplitude=50)


def hold_writes(rig, number=0):
    """Until the event that it returns is set."""
    events, freed = rig.links[number].events, asyncio.Event()
    add = events.add

    async def add_later(*arguments):
        await freed.wait()
        return await add(*arguments)

    events.add = add_later
    return freed


async def start(rig, *numbers):
    rig.publish()
    await rig.start(*numbers)


async def test_pc41_the_outputs_are_current_while_the_log_takes_nothing(rig):
    await start(rig, 0)
    freed = hold_writes(rig)
    for swings, state in ([mode()], "well"), ([mode(), SWING], "emergency"):
        rig.publish(*swings, count=4)
        await rig.settled(logged=False)
        overview = (await rig.get("/v1/overview")).json
        assert (overview["state"], overview["window"]["window"]["end"]) == (state, rig.end)
        assert [each["id"] for each in overview["modes"]] == [1]
    assert 'kind="growing",level="emergency"} 1' in (await rig.get("/metrics")).body.decode()
    (shown,) = (await rig.get("/v1/alarms")).json["alarms"]
    assert not book(rig).alarms
    freed.set()
    assert await until(lambda: list(book(rig).alarms)) == [shown["id"]]


async def test_an_acknowledgement_is_answered_only_once_it_and_its_alarm_are_logged(rig):
    await start(rig, 0)
    freed, token = hold_writes(rig), add_token(rig.root, "day", "operator")
    rig.publish(SWING, count=3)
    (shown,) = await until(rig.gateways[0].alarms.listed)
    answer = asyncio.create_task(acknowledge(rig, shown.id, token))
    await asyncio.sleep(0.1)
    assert not answer.done()
    freed.set()
    assert (await answer)[1]["acknowledged_by"] == "day"
    assert await happenings(rig) == [("raised", "growing"), ("acknowledged", "growing")]


async def test_a_change_that_waits_undoes_no_acknowledgement_from_another_gateway(rig):
    await start(rig, 0, 1)
    token = add_token(rig.root, "day", "operator")
    rig.publish(SWING, count=5)
    await rig.settled(logged=False)
    (alarm_id,) = await until(lambda: list(book(rig, 1).alarms))
    await until(lambda: not rig.gateways[0].alarms.ahead.waiting)
    freed, rig.links[1].lagging = hold_writes(rig), True
    rig.publish(notice(hz=0.6, amplitude=120), count=3)
    await rig.settled(logged=False)
    await acknowledge(rig, alarm_id, token, 1)
    await post(rig, "/v1/alarms/shelve?areas=2", token, 1)
    (shown,) = (await rig.get("/v1/alarms")).json["alarms"]
    assert (shown["acknowledged_by"], shown["amplitude_mhz"]) == ("day", 120)
    freed.set()
    assert [event for event, _ in await happenings(rig)] == ["raised", "acknowledged", "updated"]
    assert book(rig).alarms[alarm_id].acknowledged_by == "day" and 2 in book(rig).shelved


async def test_a_log_that_falls_far_behind_stops_the_judge_and_the_screens_say_so(rig, monkeypatch):
    monkeypatch.setattr(ahead, "MOST_WAITING", 2)
    await start(rig, 0)
    freed = hold_writes(rig)
    for step in range(8):
        rig.publish(mode(0.3 + 0.1 * step))
    await until(lambda: len(rig.gateways[0].alarms.ahead.waiting) == 2)
    assert (await rig.get("/v1/swings")).json["state"] == "blind"
    freed.set()
    await until(lambda: book(rig).tracks.last_id == 8)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
async def test_two_slow_gateways_log_what_one_prompt_judge_would(rig, seed):
    await start(rig, 0, 1)
    chance, holds = random.Random(seed), [hold_writes(rig, number) for number in (0, 1)]
    tone = mode(0.7, 0, kind="forced")
    for _ in range(25):
        hz, mhz = chance.uniform(0.69, 0.71), chance.choice([3, 8, 30, 90])
        swing = notice("sustained", hz, mhz, source_areas=[chance.randrange(2)])
        swings = chance.choice([[], [swing], [swing, tone], [SWING]])
        for _ in range(chance.randrange(12)):
            rig.publish(*swings)
            await rig.settled(logged=False)
        for hold in holds:
            hold.set() if chance.random() < 0.3 else hold.clear()
    for hold in holds:
        hold.set()
    records = (decode_record(entry.body) for entry in rig.shared.entries)
    prompt = list(alarm_events(records, rig.config.gateway, {}))
    await happenings(rig)
    assert len(prompt) > 5 and list(rig.gateways[0].alarms.log.history) == prompt
