"""An estimate that misses its deadline is history, and nothing serves it as current."""

import asyncio
import json
import time

import pytest
from support.gateway import mode, record, until
from support.streams import collected, subscribed

from swingwatch.cli.terminal import Terminal, as_json
from swingwatch.gateway.follow import Late, Published, follow, read_stream
from swingwatch.gateway.overdue import Overdue


def names(events):
    return [event.name for event in events if event.name != "time"]


def land(rig, age_s, *modes, **fields):
    """The next window's record, so long after its end."""
    rig.end += 2
    rig.now_s = rig.end + age_s
    return rig.shared.append(record(rig.end, *modes, **fields))


@pytest.mark.parametrize(
    ("age_s", "modes", "expected"),
    [
        (3.4, [mode()], ["record"]),
        (3.6, [mode()], ["overdue", "late"]),
        (8.3, [mode()], ["overdue", "overdue", "overdue", "late"]),
    ],
)
async def test_an_estimate_is_late_once_its_window_is_overdue(rig, age_s, modes, expected):
    rig.publish()
    await rig.start(0)
    async with collected(read_stream(rig.session, rig.urls[0])) as events:
        await subscribed(rig, 0)
        entry = land(rig, age_s, *modes)
        last = await until(lambda: next((event for event in events if event.id), None))
    assert names(events) == expected
    assert (last.id, last.data) == (2, entry.body)


async def test_refusals_revisions_and_the_ambient_series_are_never_late(rig):
    rig.publish()
    await rig.start(0)
    async with collected(read_stream(rig.session, rig.urls[0])) as events:
        await subscribed(rig, 0)
        land(rig, 5, reason="missed_deadline")
        rig.shared.append(record(rig.end, mode(), version=2))
        rig.shared.append(record(rig.end, mode(), series="ambient"))
        await until(lambda: any(event.id == 4 for event in events))
    assert [event.name for event in events if event.id] == ["record"] * 3


async def test_what_a_cut_off_gateway_gets_afterwards_is_late(rig):
    rig.publish()
    await rig.start(0)
    rig.links[0].cut = True
    rig.publish(mode(), count=15)
    async with collected(read_stream(rig.session, rig.urls[0], 0)) as events:
        await subscribed(rig, 0)
        rig.links[0].cut = False
        await until(lambda: any(event.id == 16 for event in events))
    assert [e.name for e in events if e.id] == ["record", *["late"] * 13, "record", "record"]


async def test_a_resumed_stream_labels_by_age_what_the_gateway_had_in_time(rig):
    await rig.start(0)
    for _ in range(12):
        entry = rig.publish(mode())
        await until(lambda: rig.gateways[0].feed.sequence == entry.sequence)  # noqa: B023
    async with collected(read_stream(rig.session, rig.urls[0], 1)) as events:
        await until(lambda: any(event.id == 12 for event in events))
    assert names(events) == [*["late"] * 9, "record", "record"]


async def test_a_resumed_stream_gives_no_estimate_as_current_that_would_arrive_late(rig):
    await rig.start(0)
    feed, entry = rig.gateways[0].feed, rig.publish(mode())
    await until(lambda: feed.sequence == entry.sequence)
    page = feed.page

    async def page_just_before_the_deadline(after):
        feed.page = page  # the clock is set once, whoever reads a page first
        entries, offset_s = await page(after), rig.end + 3.95 - time.monotonic()
        feed.clock.now_s = lambda: time.monotonic() + offset_s
        return entries

    feed.page = page_just_before_the_deadline
    async with collected(read_stream(rig.session, rig.urls[0], 0)) as events:
        await until(lambda: any(event.id for event in events))
    assert [event.name for event in events if event.id] == ["late"]


async def test_a_gateway_that_starts_cut_off_holds_no_history(rig):
    rig.publish()
    land(rig, 5, mode())
    rig.links[0].cut = True
    await rig.start(0)
    async with collected(read_stream(rig.session, rig.urls[0], 1)) as events:
        await subscribed(rig, 0)
        rig.links[0].cut = False
        await until(lambda: any(event.id for event in events))
    assert names(events) == ["overdue", "late"]


async def test_windows_from_before_a_gateway_started_are_not_counted_as_overdue(rig):
    await rig.start(0)
    assert (await rig.get("/v1/windows/latest")).status == 503
    assert rig.gateways[0].feed.overdue_count == 0


async def test_a_client_that_connects_to_a_paused_gateway_gets_the_backlog_as_late(rig):
    rig.publish()
    await rig.start(0)
    reader, writer = await asyncio.open_connection("127.0.0.1", rig.nodes[0].port)
    writer.write(b"GET /v1/stream?after=1 HTTP/1.0\r\n\r\n")
    entry = land(rig, 30, mode())
    rig.gateways[0].feed._publish(entry, entry.record())  # before it reads the request
    rig.links[0].lagging = True
    assert (await reader.readuntil(b"\nid: 2\n")).endswith(b"event: late\nid: 2\n")
    writer.close()


async def test_history_gives_its_age_and_latest_never_serves_it_even_after_a_restart(rig):
    rig.publish()
    await rig.start(0)
    await rig.settled()
    entry = land(rig, 4.5, mode())
    await rig.settled()
    named = await rig.get(f"/v1/windows/{rig.end}")
    assert named.body == entry.body
    assert float(named.headers["Late-Age"]) == pytest.approx(4.5, abs=0.1)
    listed = await rig.get(f"/v1/windows?from={rig.end - 2}&to={rig.end}")
    assert listed.json["late"] == {str(rig.end): pytest.approx(4.5, abs=0.1)}
    for _ in range(2):
        latest = await rig.get("/v1/windows/latest")
        assert (latest.status, latest.json["reason"]) == (503, "late")
        assert latest.json["window"]["end"] == rig.end
        assert rig.gateways[0].current("window") is None
        await rig.stop(0)
        rig.now_s += 0.25
        await rig.start(0)
        await rig.settled()
    entry = land(rig, 3, mode())
    await until(lambda: rig.gateways[0].feed.sequence == 3)
    assert (await rig.get("/v1/windows/latest")).body == entry.body


async def test_an_estimate_that_a_new_gateway_finds_within_the_deadline_is_not_late(rig):
    rig.publish()
    entry = land(rig, 3.73, mode())
    await rig.start(0)
    async with collected(read_stream(rig.session, rig.urls[0], 1)) as events:
        await until(lambda: any(event.id for event in events))
    assert names(events) == ["record"]
    assert (await rig.get("/v1/windows/latest")).body == entry.body


async def test_a_restart_during_an_outage_marks_no_timely_estimate_as_late(rig):
    rig.publish(mode())
    rig.now_s += 30
    await rig.start(0)
    await rig.settled()
    assert (await rig.get("/v1/windows/latest")).status == 503
    assert "Late-Age" not in (await rig.get(f"/v1/windows/{rig.end}")).headers


async def test_what_a_clock_an_hour_ahead_called_late_is_timely_once_it_is_corrected(rig):
    rig.publish(mode())
    rig.now_s += 3600
    await rig.start(0)
    clock = rig.gateways[0].clock
    clock.offset_s = lambda: time.time() - time.monotonic() + 3600
    await rig.settled()
    entry = land(rig, 3600.5, mode())
    await rig.settled()
    assert (await rig.get("/v1/windows/latest")).status == 503
    clock.offset_s = lambda: time.time() - time.monotonic()
    rig.now_s -= 3600
    assert (await rig.get("/v1/windows/latest")).body == entry.body
    assert rig.gateways[0].current("window").window.end == rig.end
    assert (await rig.get(f"/v1/windows?from={rig.end - 2}&to={rig.end}")).json["late"] == {}


async def test_the_client_gives_it_as_a_kind_of_overdue_and_goes_on(rig, capsys):
    rig.publish()
    await rig.start(0)
    async with collected(follow(rig.urls[:1])) as items:
        await subscribed(rig, 0)
        entry = land(rig, 4.5, mode())
        late = await until(lambda: next((item for item in items if isinstance(item, Late)), None))
        rig.publish()
        published = await until(lambda: [item for item in items if isinstance(item, Published)])
    assert isinstance(late, Overdue)
    assert (late.published.body, published[0].sequence) == (entry.body, 3)
    line = json.loads(as_json(late))
    assert (line["status"], line["reason"]) == ("no_trustworthy_estimate", "late")
    assert line["record"] == json.loads(entry.body)
    assert "published" not in line
    Terminal(is_json=False).show(late)
    assert "  LATE, " in capsys.readouterr().out


@pytest.mark.slow
async def test_the_client_judges_by_itself_what_a_gateway_sends_as_history(rig):
    """It was cut off from the gateway, which had the records in time."""
    rig.publish(mode(), count=5)
    await rig.start(0)
    async with collected(follow(rig.urls[:1], 0)) as items:
        await until(lambda: len(items) == 5)
        await rig.stop(0)
        rig.end += 2
        rig.shared.append(record(rig.end, mode()))
        await until(lambda: len(items) > 5)
        rig.now_s = rig.end + 3.6
        await rig.start(0)
        await until(lambda: any(isinstance(i, Late) and i.published.sequence == 6 for i in items))
    assert [type(item) for item in items[:6]] == [Late] * 3 + [Published] * 2 + [Overdue]


async def test_an_estimate_that_is_late_only_as_the_time_is_in_doubt_is_first_called_overdue(rig):
    rig.publish(mode())
    await rig.start(0)
    await rig.settled()
    async with collected(read_stream(rig.session, rig.urls[0])) as events:
        await until(lambda: events)
        rig.gateways[0].clock.samples_ahead_s = 40
        rig.publish(mode())
        await until(lambda: any(each.name == "late" for each in events))
    told = [(e.name, json.loads(e.data)["window"]["end"]) for e in events if e.name != "time"]
    assert told == [("overdue", rig.end), ("late", rig.end)]


async def test_gateways_keep_the_deadline_while_the_coordinators_wait_for_samples(rig):
    rig.publish()
    await rig.start(0)
    await rig.settled()
    async with collected(read_stream(rig.session, rig.urls[0])) as events:
        await until(lambda: events)
        for end in range(rig.end + 2, rig.end + 12, 2):
            rig.now_s = end + 3.6
            rig.gateways[0].clock.guess("coordinator-0", rig.now_s)  # its time is not confirmed
            await until(lambda: any(b'"end":%d' % end in each.data for each in events))  # noqa: B023
    assert [each.name for each in events if each.name != "time"] == ["overdue"] * 5
