"""Events, reports, waveforms and the nodes' history, through the API."""

import base64
import re
import shutil
import sqlite3
from contextlib import closing

import msgspec
import numpy as np
import pytest
from support import pmu
from support.gateway import Shared, tone, until
from support.records import mode, notice, record, withheld

from swingwatch.archive.client import ArchiveHealth
from swingwatch.archive.errors import ArchiveUnavailable
from swingwatch.archive.messages import StoreStatus
from swingwatch.config import NamedMode
from swingwatch.events import find_events
from swingwatch.gateway import health, signals
from swingwatch.gateway.decoding import decode_record
from swingwatch.gateway.history import checkpoints, event_index
from swingwatch.gateway.history.node_changes import NodeState, NodeWatch
from swingwatch.gateway.report import reporter
from swingwatch.gateway.tokens import add_token
from swingwatch.phasor.raw import RawRun
from swingwatch.record import Exclusion, Source

MARKUP = "<img src=x onerror=alert(1)> $x^$"


def a_busy_hour(rig):
    for turn in range(6):
        rig.publish(mode(damping=6 + turn), mode(0.6), count=5)
        rig.publish(count=20)
        rig.publish(notice(amplitude=2 + turn), count=8)
        rig.shared.append(record(rig.end - 2, notice(amplitude=30), version=2))
        rig.publish(count=40)
    rig.publish(notice("sustained", 0.7), count=4)


def folded(rig):
    events = find_events(decode_record(entry.body) for entry in rig.shared.entries)
    return msgspec.json.decode(msgspec.json.encode(events))


async def listed(rig, query="", number=0):
    while (reply := await rig.get(f"/v1/events?{query}", number)).status == 503:
        assert "events" in reply.json["error"]
    return reply.json["events"]


@pytest.mark.slow
async def test_every_gateway_lists_what_the_fold_gives_whatever_became_of_its_disk(rig):
    await rig.start(0)
    a_busy_hour(rig)
    assert len(expected := folded(rig)) == 19 and expected[-1]["end"] is None
    assert await listed(rig) == expected
    await rig.start(1)
    assert await listed(rig, number=1) == expected

    await rig.stop(0)
    a_busy_hour(rig)
    await rig.start(0)
    assert await listed(rig) == await listed(rig, number=1) == folded(rig)

    await rig.stop()
    await until(lambda: not (rig.root / "data/gateway-0/history.sqlite-wal").exists())
    shutil.rmtree(rig.root / "data/gateway-0")
    await rig.start(0)
    assert await listed(rig) == folded(rig)


async def test_a_restart_carries_on_from_its_checkpoint(rig, monkeypatch):
    a_busy_hour(rig)
    await rig.start(0)
    await listed(rig)
    await rig.stop(0)
    decoded = []
    monkeypatch.setattr(
        checkpoints, "decode_record", lambda b: decoded.append(b) or decode_record(b)
    )
    await rig.start(0)
    assert await listed(rig) == folded(rig)
    assert len(decoded) < event_index.SAVE_EVERY


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["damaged", "of another ledger"])
async def test_an_index_that_cannot_be_trusted_is_worked_out_again(rig, fault, monkeypatch):
    monkeypatch.setattr("swingwatch.gateway.service.RESTART_AFTER_S", 0.05)
    a_busy_hour(rig)
    await rig.start(0)
    await listed(rig)
    await rig.stop(0)
    folder = rig.root / "data/gateway-0"
    await until(lambda: not (folder / "history.sqlite-wal").exists())
    if fault == "damaged":
        (folder / "history.sqlite").write_bytes(b"not a database" * 999)
    else:
        rig.shared = rig.links[0].shared = Shared()
        rig.publish(mode(0.9), count=600)
    await rig.start(0)
    while (reply := await rig.get("/v1/events")).status == 503:
        pass
    assert reply.json["events"] == folded(rig)


async def test_an_index_that_is_emptied_during_a_request_does_not_say_that_there_is_no_event(rig):
    a_busy_hour(rig)
    await rig.start(0)
    await listed(rig)
    index = rig.gateways[0].events
    find = index._find

    def emptied_first(connection, *arguments):
        index._clear(connection)
        return find(connection, *arguments)

    index._find = emptied_first
    assert (await rig.get("/v1/events")).status == 503


async def test_a_lagging_gateway_says_so_but_answers_for_the_past(rig, monkeypatch):
    a_busy_hour(rig)
    await rig.start(0)
    first = (await listed(rig))[0]
    monkeypatch.setattr(event_index, "CATCH_UP_S", 0.05)
    rig.links[0].lagging = True
    rig.publish(mode())
    assert (await rig.get("/v1/events")).status == 503
    assert (await rig.get(f"/v1/events/{rig.end}-250")).status == 503
    rig.links[0].cut = True
    assert first in await listed(rig, f"from={first['start']}&to={first['end']}")


@pytest.mark.slow
async def test_spans_filters_and_pages(rig):
    a_busy_hour(rig)
    await rig.start(0)
    events = folded(rig)
    inside = events[2]["start"] + 1
    assert await listed(rig, f"from={inside}&to={inside}.5") == [events[2]]
    assert await listed(rig, f"from={rig.end + 99}") == events[-1:]
    assert await listed(rig, "kinds=growing") == [e for e in events if e["kind"] == "growing"]
    for order, expected in [("oldest", events), ("newest", events[::-1])]:
        pages, after = [], ""
        while after is not None:
            page = (await rig.get(f"/v1/events?limit=4&order={order}{after}")).json
            pages += page["events"]
            after = page["next_after"] and f"&after={page['next_after']}"
        assert pages == expected
    for path in ("?from=5&to=4", "?kinds=x", "?after=x", "?from=noon", "/x", "/x/report"):
        assert (await rig.get(f"/v1/events{path}")).status == 400
    assert (await rig.get("/v1/events/5-5")).status == 404


@pytest.mark.slow
async def test_a_report_stands_alone_and_names_the_source_and_who_acknowledged(rig):
    rig.config.named("area-1").label = MARKUP
    rig.stores.runs_of = tone
    token = add_token(rig.root, "day desk", "operator")
    source = Source(area=1, terminal="Unit <2>", margin=3.2, corroborated=False)
    await rig.start(0)
    rig.publish(notice(hz=0.7, amplitude=20, source_areas=[1], source=source), count=7)
    rig.publish(mode(0.7, 4), count=2)
    rig.publish(withheld(0.7, backed=(2, 9)), mode(0.25, 2), count=3)
    await rig.settled()
    alarm = (await rig.get("/v1/alarms")).json["alarms"][-1]
    url = f"{rig.urls[0]}/v1/alarms/{alarm['id']}/acknowledge"
    (await rig.session.post(url, headers={"Authorization": f"Bearer {token}"})).release()
    rig.publish(count=15)
    event = (await listed(rig))[0]
    reply = await rig.get(f"/v1/events/{event['id']}/report")
    page = reply.body.decode()
    assert "<h1>Growing oscillation at 0.70 Hz</h1>" in page
    assert "&lt;img src=x onerror=alert(1)&gt; $x^$ (Unit &lt;2&gt;" in page
    assert "acknowledged by day desk" in page and "0.25 Hz" not in page
    links = re.findall(r'(?:src|href)="([^"]*)"', page)
    assert [link.partition(",")[0] for link in links] == ["data:image/svg+xml;base64"] * 4
    assert b"Withheld: range" in base64.b64decode(links[2].partition(",")[2])
    assert "sandbox" in reply.headers["Content-Security-Policy"]


@pytest.mark.slow
async def test_a_report_is_still_made_without_the_stores_or_the_logs_old_entries(rig):
    def down(*_):
        raise ArchiveUnavailable("no store answers")

    rig.stores.runs_of = down
    await rig.start(0)
    rig.publish(mode(damping=2), count=5)
    await rig.settled()
    (event,) = await listed(rig)
    assert len((await rig.get(f"/v1/events/{event['id']}")).json["alarms"]) == 1
    rig.gateways[0].alarms.log.history.clear()
    page = (await rig.get(f"/v1/events/{event['id']}/report")).body.decode()
    assert page.count("The stores gave no raw samples") == 3
    assert "2.0%, certified" in page and "Low damping: 0.25 Hz" in page


async def test_a_report_draws_the_thresholds_of_its_named_mode(rig, monkeypatch):
    async def thresholds(work, within_s):
        return f"{work.args[0].settings.alert_below_pct:g}".encode()

    monkeypatch.setattr(reporter, "done_aside", thresholds)
    rig.config.gateway.modes = [NamedMode(name="North", from_hz=0.2, to_hz=0.3, alert_below_pct=7)]
    await rig.start(0)
    rig.publish(mode(damping=2), count=5)
    await rig.settled()
    (event,) = await listed(rig)
    assert (await rig.get(f"/v1/events/{event['id']}/report")).body == b"7"


def test_a_reports_envelope_gives_a_free_modes_damping():
    times_s = np.arange(60 * 30) / 30
    swing = np.exp(0.017 * 2 * np.pi * 1.13 * (times_s - 60)) * np.cos(2 * np.pi * 1.13 * times_s)
    amplitude = signals.envelope(swing, 1.13)
    assert amplitude[50 * 30] == pytest.approx(np.exp(-0.017 * 2 * np.pi * 11.3), rel=0.03)
    assert signals.apparent_damping_pct(amplitude, 1.13)[45 * 30] == pytest.approx(-1.7, abs=0.05)


async def test_waveforms_come_from_the_raw_samples_with_gaps_left_open(rig):
    rig.stores.runs_of = lambda area, from_s, to_s: tone(area, from_s, min(to_s, rig.end - 2))
    await rig.start(0)
    path = f"/v1/areas/1/waveforms?from={rig.end - 70}&to={rig.end}"
    read = (await rig.get(path)).json
    assert [station["name"] for station in read["stations"]] == ["PMU 0", "PMU 1", "PMU 2"]
    sent_hz = 60 + pmu.swing(rig.end - 70 + np.arange(2040) / 30)[0]
    assert read["frequency_hz"][:2040] == pytest.approx(np.median(sent_hz, axis=0), abs=1e-3)
    assert read["frequency_hz"][2040:] == [None] * 60
    for bad in ("1/waveforms?from=0&to=601", "1/waveforms?from=5&to=5", "x/waveforms"):
        assert (await rig.get(f"/v1/areas/{bad}")).status == 400


async def test_an_area_is_excluded_since_its_first_exclusion_until_it_passes(rig):
    async def area_3():
        await rig.settled()
        return (await rig.get("/v1/areas")).json["areas"][3]

    out = {"contributing": [0, 1, 2], "excluded": [Exclusion(3, "poor_reputation")]}
    await rig.start(0)
    rig.publish()
    rig.publish(mode(), **out)
    first_end = rig.end
    rig.publish(count=5)
    rig.publish(mode(), **out)
    area = await area_3()
    assert (area["since"], area["or_earlier"]) == (first_end, False)
    assert "far from the other areas" in area["why"]
    rig.publish(mode())
    rig.publish(mode(), **out)
    assert (await area_3())["since"] == first_end  # SN9: a liar passes some windows
    rig.publish(mode(), count=160)
    rig.publish(mode(), **out)
    assert (await area_3())["since"] == rig.end


def test_nodes_that_start_slowly_are_not_called_lost():
    up, down, watch = NodeState(True), NodeState(False), NodeWatch()
    looks = [
        (100, {"a": down, "b": down, "c": NodeState(True, started_at=1)}),
        (110, {"a": up, "b": down, "c": NodeState(True, started_at=1)}),
        (170, {"a": down, "b": down}),
        (180, {"a": NodeState(True, is_leading=True), "c": NodeState(True, started_at=2)}),
    ]
    said = [(c.at, c.change, c.nodes) for at, states in looks for c in watch.changes(states, at)]
    assert said == [
        *((170, "lost", ["a", "b"]), (180, "back", ["a"])),
        *((180, "leading", ["a"]), (180, "restarted", ["c"])),
    ]


async def test_a_dead_store_and_a_dead_gateway_are_on_record_after_a_restart(rig, monkeypatch):
    monkeypatch.setattr(health, "PERIOD_S", 0.03)
    monkeypatch.setattr("swingwatch.gateway.history.node_changes.START_UP_S", 0)

    async def lost():
        changes = (await rig.get("/v1/cluster/changes")).json["changes"]
        return {node for each in changes if each["change"] == "lost" for node in each["nodes"]}

    await rig.start(0, 1)
    await until(lambda: rig.gateways[0].health.gateways)
    await rig.stop(1)
    rig.stores.state = ArchiveHealth([], ["store-2"], True, [])
    rig.publish(count=5)
    while not {"gateway-1", "store-2"} <= await lost():
        pass
    assert "gateway-1 is not heard." in (await rig.get("/v1/cluster")).json["problems"]
    await rig.stop(0)
    await rig.start(0)
    assert "gateway-1" in await lost()


async def test_the_stores_are_asked_to_keep_the_samples_of_all_but_ordinary_ringdowns(
    rig, monkeypatch
):
    monkeypatch.setattr("swingwatch.gateway.history.retention.PASS_EVERY_S", 0.02)
    start = rig.end + 2
    ringdowns = mode(damping=4), mode(hz=0.6, damping=8)
    rig.publish(*ringdowns, notice(hz=2.0, areas=[3], confirmed=False), count=5)
    rig.publish(notice(amplitude=2), count=1000)
    rig.publish(notice(amplitude=9))
    last = rig.end
    rig.publish(count=20)
    await rig.start(0)
    await until(lambda: len(rig.stores.holds) == 4)
    assert rig.stores.holds == {
        f"event-{start}-250": (start - 50, start + 28, None, 1),
        f"event-{start}-2000": (start - 50, start + 28, (3,), 0),
        f"event-{start + 10}-1130": (start - 40, start - 40 + 1800, None, 2),
        f"event-{start + 10}-1130-peak": (last + 20 - 600, last + 20, None, 2),
    }


async def test_events_are_held_while_the_index_cannot_answer(rig, monkeypatch):
    async def still_reading(*_):
        raise event_index.Behind

    monkeypatch.setattr("swingwatch.gateway.history.retention.PASS_EVERY_S", 0.02)
    monkeypatch.setattr("swingwatch.gateway.history.recent_events.PATIENCE_S", 0.05)
    monkeypatch.setattr(event_index.EventIndex, "find", still_reading)
    start = rig.end + 2
    rig.publish(notice(), count=5)
    rig.publish(count=400)  # after which that event is final
    await rig.start(0)
    await until(lambda: rig.stores.holds)
    later = rig.end + 2
    rig.publish(notice(), count=5)
    await until(lambda: len(rig.stores.holds) == 2)
    assert rig.stores.holds.keys() == {f"event-{start}-1130", f"event-{later}-1130"}
    assert rig.stores.holds[f"event-{start}-1130"] == (start - 50, start + 28, None, 2)


async def test_op40_an_event_just_before_a_long_stop_is_held_while_its_samples_last(
    rig, monkeypatch
):
    monkeypatch.setattr("swingwatch.gateway.history.retention.PASS_EVERY_S", 0.02)
    rig.publish(notice(hz=0.5), count=5)  # its samples have expired
    rig.publish(count=100)
    start = rig.end + 2
    rig.publish(notice(), count=5)
    stopped, rig.end = rig.end, rig.end + 60 * 3600
    rig.publish(gap_after=stopped)
    rig.publish(count=20)
    figures = dict.fromkeys(StoreStatus.__struct_fields__, 0) | {"problems": [], "clock_s": None}
    figures["differing_areas"] = []
    rig.stores.state.stores = [
        StoreStatus(**figures | {"name": name, "oldest_s": oldest_s, "alarm_copies": None})
        for name, oldest_s in [("store-0", None), ("store-1", rig.end), ("store-2", start - 100)]
    ]
    await rig.start(0)
    await until(lambda: rig.stores.holds)
    assert rig.stores.holds == {f"event-{start}-1130": (start - 50, start + 28, None, 2)}


@pytest.mark.slow
async def test_op50_the_peak_of_a_swing_that_goes_on_is_held_before_it_expires(rig, monkeypatch):
    monkeypatch.setattr("swingwatch.gateway.history.retention.PASS_EVERY_S", 0.02)
    rig.config.archive.retention_s = 1200
    name = f"event-{rig.end + 2}-1130"
    rig.publish(notice(amplitude=2), count=1000)
    rig.publish(notice(amplitude=9))
    peak = rig.end
    await rig.start(0)
    await until(lambda: rig.stores.holds)
    assert list(rig.stores.holds) == [name]  # it may grow further
    rig.publish(notice(amplitude=2), count=310)
    await until(lambda: len(rig.stores.holds) == 2)
    assert rig.stores.holds[f"{name}-peak"] == (peak - 300, peak + 300, None, 2)


async def test_a_shape_from_raw_samples_has_each_areas_amplitude_and_phase(rig):
    def opposed(area, from_s, to_s):
        config, times_s = pmu.configuration(), np.arange(30 * from_s, 30 * to_s) / 30
        hz = 60 + 0.01 * (area - 0.5) * np.cos(2 * np.pi * 0.7 * (times_s - rig.end))
        content = pmu.frames(config, from_s, to_s, 0, frequency_hz=hz, angle_rad=np.nan)
        return [pmu.run_of(config, content)] if area < 3 else []

    rig.stores.runs_of = opposed
    await rig.start(0)
    rows = (await rig.get(f"/v1/shape?millihertz=700&end={rig.end}&areas=2")).json["areas"]
    along = {row["area"]: row["amplitude_mhz"] * np.cos(row["phase_rad"]) for row in rows}
    assert along == pytest.approx({0: -5, 1: 5, 2: 15}, abs=0.2)


@pytest.mark.slow
async def test_an_area_cannot_make_a_gateway_decode_without_bound(rig):
    config = pmu.configuration(stations=500)
    frame = pmu.frames(config, rig.end - 5, rig.end - 5 + 1 / 30, origin_s=0)
    path = f"/v1/areas/1/waveforms?from={rig.end - 30}&to={rig.end}"
    await rig.start(0)
    for streams, status in [(1, 200), (500, 422)]:
        runs = [pmu.run_of(config, frame, stream=str(number)) for number in range(streams)]
        rig.stores.runs_of = lambda *_, runs=runs: runs
        assert (await rig.get(path)).status == status
    rig.stores.runs_of = lambda *_: [RawRun("a", b"junk", 0, b"junk", [0.0])]
    assert (await rig.get(path)).status == 422


async def test_a_link_to_an_event_lasts_when_its_first_word_is_confirmed(rig):
    await rig.start(0)
    rig.publish(notice("sustained", areas=[2], confirmed=False), count=4)
    rig.publish(notice("oscillating"), notice("sustained", areas=[2], confirmed=False), count=4)
    links = [event["id"] for event in await listed(rig)]
    rig.publish(notice("sustained"), count=4)
    (event,) = await listed(rig)
    assert len(links) == 2
    assert [(await rig.get(f"/v1/events/{link}")).json["event"] for link in links] == [event] * 2


@pytest.mark.slow
@pytest.mark.parametrize("late_s", [2, 200])
@pytest.mark.parametrize("order", [1, -1], ids=["oldest first", "newest first"])
async def test_gw55_every_id_that_a_wandering_swing_had_opens_it(rig, late_s, order):
    rig.publish(count=15)
    missed = range(rig.end - 28, rig.end + 1, 2)
    for step in range(12):
        rig.publish(notice(hz=1.0 + 0.02 * step, amplitude=3 + step))
    rig.publish(count=late_s // 2)
    await rig.start(0)
    (first,) = links = {event["id"] for event in await listed(rig)}
    for end in missed[::order]:
        rig.shared.append(record(end, notice(hz=1.0), version=2))
        links |= {event["id"] for event in await listed(rig)}
    assert len(links) > 1
    for count in (1, 500):  # until it is settled, and beyond a checkpoint
        rig.publish(count=count)
        await rig.stop(0)
        await rig.start(0)
        events = await listed(rig)
        opened = {link: (await rig.get(f"/v1/events/{link}")).json.get("event") for link in links}
        assert all(event in events for event in opened.values())
        assert opened[first]["peak_mhz"] == 14 and opened[first]["id"] != first


async def test_gw55_the_first_id_of_a_fast_swing_opens_it(rig):
    """At 2 Hz, one swing's frequencies lie further apart than a window resolves."""
    await rig.start(0)
    few = notice("sustained", 2.0, areas=[2], confirmed=False)
    rig.publish(few, count=4)
    rig.publish(notice("oscillating", 2.07), few, count=4)
    links = [event["id"] for event in await listed(rig)]
    rig.publish(notice("sustained", 2.07, 9), count=4)
    rig.publish(notice("sustained", 2.14, 20), count=4)
    (event,) = await listed(rig)
    assert [(await rig.get(f"/v1/events/{link}")).json.get("event") for link in links] == [
        event
    ] * 2


async def test_an_events_alarms_do_not_gain_those_of_a_later_swing(rig):
    await rig.start(0)
    rig.publish(mode(0.7, 4), count=5)
    rig.publish(count=60)
    await rig.settled()
    (event,) = await listed(rig)
    before = (await rig.get(f"/v1/events/{event['id']}")).json
    rig.publish(notice("growing", 0.7, 30), count=5)
    await until(lambda: len(rig.gateways[0].alarms.log.history) == 2)
    assert len(before["alarms"]) == 1
    assert (await rig.get(f"/v1/events/{event['id']}")).json == before


async def test_an_event_and_an_alarm_are_found_long_after_they_began(rig):
    await rig.start(0)
    rig.publish(notice("sustained", 1.1, 30), mode(0.7, 4), count=5)
    rig.publish(notice("sustained", 1.1, 30), count=200)
    rig.publish(notice("sustained", 1.1, 30), mode(0.7, 4), count=5)
    late = rig.end
    for after in ([], [mode(0.7, 9)]):  # while the low damping's alarm is active, and once it ended
        rig.publish(*after, count=100)
        await rig.settled()
        tone, ringdown = await listed(rig, f"from={late}&to={late}")
        assert (tone["start"], ringdown["start"]) == (late - 418, late - 8)
        first, *_ = (await rig.get(f"/v1/events/{ringdown['id']}")).json["alarms"]
        assert (first["event"], first["alarm"]["kind"]) == ("raised", "low_damping")
        assert first["at"] < late - 400


async def test_an_event_that_an_earlier_release_stored_opens_as_it_was_told(rig):
    stored = {"id": "100-700", "start": 100, "end": 140, "kind": "forced", "frequency_hz": 0.7}
    stored |= {"peak_mhz": 15.0, "peak_mw": None, "peak_at": 120, "confirmed_mhz": 9.0}
    stored |= {"damping_pct": None, "source_areas": [], "source": None, "areas": [1]}
    stored |= {"confirmed": True}
    (rig.root / "data/gateway-0").mkdir(parents=True)
    with closing(sqlite3.connect(rig.root / "data/gateway-0/history.sqlite")) as old, old:
        old.execute("CREATE TABLE checkpoint (version INTEGER PRIMARY KEY, body BLOB)")
        old.execute("CREATE TABLE events (id TEXT PRIMARY KEY, start, end, kind, confirmed, body)")
        old.execute("INSERT INTO checkpoint VALUES (1, '')")
        row = "100-700", msgspec.json.encode(stored)
        old.execute("INSERT INTO events VALUES (?, 100, 140, 'forced', 1, ?)", row)
    rig.publish(count=3)
    await rig.start(0)
    await listed(rig)
    assert stored.items() <= (await rig.get("/v1/events/100-700")).json["event"].items()
