"""The stream without shapes and lists, and the heartbeats that ride with records."""

import json
from unittest.mock import Mock

import pytest
from support.gateway import until
from support.records import mode, notice, withheld
from support.streams import collected, subscribed

from swingwatch.gateway import subscribers
from swingwatch.gateway.events import COUNTED_LISTS, parse_events
from swingwatch.record import Exclusion


async def stream(rig, query):
    async with rig.session.get(f"{rig.urls[0]}/v1/stream?{query}") as response:
        async for event in parse_events(response.content):
            if event.id:
                yield event


@pytest.mark.parametrize("age_s, name", [(0, "record"), (10, "late")])
async def test_a_brief_record_lacks_only_shapes_and_lists_and_has_its_own_name(rig, age_s, name):
    await rig.start(0)
    async with collected(stream(rig, "brief=true")) as live, collected(stream(rig, "")) as whole:
        await subscribed(rig, 0)
        await until(lambda: len(rig.gateways[0].feed.subscribers.all) == 2)
        swings = mode(shape=bytes(800)), withheld(), notice()
        entry = rig.publish(*swings, silent=[4, 5], excluded=[Exclusion(3, "outlier")])
        rig.now_s += age_s
        await until(lambda: live and whole)
    async with collected(stream(rig, "brief=true&after=0")) as resumed:
        assert await until(lambda: resumed) == live
    assert whole == [(name, entry.body, 1, "")] and (live[0].name, live[0].id) == (
        f"brief-{name}",
        1,
    )
    brief, expected = json.loads(live[0].data), json.loads(entry.body)
    assert brief.pop("counts") == {each: len(expected.pop(each)) for each in COUNTED_LISTS}
    for each in expected["modes"] + expected["withheld"]:
        del each["shape"], each["side_confidence"]
    assert brief == expected | {"brief_of": entry.hash} and brief["notices"]


def clients_at(*sequences):
    clients, plain = subscribers.Subscribers(), subscribers.Framing(is_chunked=False)
    state = {"is_closing.return_value": False, "get_write_buffer_size.return_value": 0}
    clients.all = {subscribers.Subscriber(Mock(**state), plain, at): None for at in sequences}
    return clients


def written(clients):
    return [b"".join(c.args[0] for c in each.transport.write.mock_calls) for each in clients.all]


def test_a_heartbeat_goes_to_each_client_that_no_record_has_brought_the_time():
    clients = clients_at(7, 2)
    clients.publish(8, lambda _: [b"R"])
    clients.beat(b"1")
    clients.beat(b"2")
    assert written(clients) == [b"R2", b"12"]


def test_those_that_are_written_to_after_a_pause_get_a_fresh_label(monkeypatch):
    clients, clock = clients_at(0, 0, 0), Mock(**{"perf_counter.return_value": 0})
    clock.time.side_effect = [100.0, 100.0, 110.0]
    monkeypatch.setattr(subscribers, "time", clock)
    clients.publish(1, lambda _: [b"late" if clock.time.call_count == 3 else b"record"])
    assert written(clients) == [b"record", b"record", b"late"]
