"""A note shows wherever its subject does, and what is refused is refused in plain words."""

import csv
import io

import pytest
from support.alarms import book
from support.gateway import until
from support.records import mode

from tests.gateway.api.test_shift_log import desk  # noqa: F401


async def judged_event(rig):
    await rig.settled()
    event = book(rig).alarms[rig.alarm].event
    assert (await rig.post(f"/v1/events/{event}/note", verdict="real", cause="A tie"))[0] == 200
    return event


async def test_nw4_an_alarms_notes_include_its_events(desk):  # noqa: F811
    await judged_event(desk)
    deeds = (await desk.get(f"/v1/alarms/{desk.alarm}/notes")).json["deeds"]
    assert [each["text"] for each in deeds] == ["Cause: A tie"]


@pytest.mark.slow
async def test_nw4_so_does_the_events_report(desk):  # noqa: F811
    event = await judged_event(desk)
    assert b"Cause: A tie" in (await desk.get(f"/v1/events/{event}/report")).body


async def test_nw7_a_long_cause_and_a_future_start_are_refused_plainly(desk):  # noqa: F811
    _, said = await desk.post("/v1/alarms/{}/note", verdict="real", cause="a" * 600)
    assert said["error"] == "the cause can have at most 500 characters"
    said = (await desk.get(f"/v1/shift?from={desk.end + 9000}")).json
    assert said["error"] == "the span must not start in the future"


async def test_nw8_the_shifts_table_says_when_an_alarm_ended(desk):  # noqa: F811
    desk.publish(mode(damping=9), count=20)
    await until(lambda: not book(desk).active())
    [row] = csv.DictReader(io.StringIO((await desk.get("/v1/shift.csv")).body.decode("utf-8-sig")))
    assert row["end_utc"] > row["time_utc"]
