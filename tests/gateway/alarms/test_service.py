"""Two gateways, one log, and a mock receiver for the webhook."""

from types import SimpleNamespace

import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from support.alarms import acknowledge, book, happenings, post
from support.gateway import until
from support.records import mode, notice, withheld

from swingwatch.gateway.alarms import log, silence, webhook
from swingwatch.gateway.tokens import add_token, revoke_token
from swingwatch.ledger.events import LoggedEvent

POOR = mode(damping=4.0)


@pytest.fixture
async def hook(rig, monkeypatch):
    monkeypatch.setattr(webhook, "RETRY_S", (0.02, 0.02))
    monkeypatch.setattr(webhook, "TICK_S", 0.01)
    state = SimpleNamespace(status=204, attempts=0, taken=[], refuses=lambda _: False)

    async def receive(request):
        state.attempts += 1
        if state.refuses(await request.json()):
            return web.Response(status=422)
        if state.status == 204 and request.headers["Authorization"] == "Bearer shared":
            state.taken.append(await request.json())
        return web.Response(status=state.status)

    app = web.Application()
    app.router.add_post("/alarms", receive)
    (rig.root / "hook-token").write_bytes(b"\xef\xbb\xbfshared\r\n")
    async with TestServer(app) as server:
        rig.config.gateway.webhook_url = str(server.make_url("/alarms"))
        rig.config.gateway.webhook_token_file = "hook-token"
        yield state


async def test_two_gateways_log_each_event_once_and_the_webhook_gets_it_once(rig, hook):
    await rig.start(0, 1)
    rig.publish(POOR, count=5)
    rig.publish(mode(damping=1.0), count=20)
    rig.publish(mode(damping=9.0), count=20)
    await until(lambda: len(hook.taken) >= 3 and not book(rig, 0).owed and not book(rig, 1).owed)
    expected = [(event, "low_damping") for event in ("raised", "escalated", "cleared")]
    assert await happenings(rig, 0) == await happenings(rig, 1) == expected
    assert [event["event"] for event in hook.taken] == ["raised", "escalated", "cleared"]


async def test_a_token_file_that_cannot_be_read_stops_only_the_webhook(rig, hook):
    (token := rig.root / "hook-token").rename(aside := rig.root / "aside")
    await rig.start(0)
    rig.publish(POOR, count=3)
    await until(lambda: book(rig, 0).owed)
    assert not hook.attempts
    aside.rename(token)
    await until(lambda: hook.taken)


async def test_the_other_gateway_delivers_what_a_dead_one_could_not(rig, hook, monkeypatch):
    monkeypatch.setattr(webhook, "TAKE_OVER_AFTER_S", 0.1)
    hook.status = 500
    await rig.start(0)
    rig.publish(POOR, count=3)
    await until(lambda: hook.attempts >= 2)
    assert "The webhook is not taking alarms." in (await rig.get("/v1/cluster")).json["problems"]
    await rig.stop(0)
    hook.status = 204
    await rig.start(1)
    await until(lambda: hook.taken and not book(rig, 1).owed)
    assert [event["event"] for event in hook.taken] == ["raised"]


async def test_an_acknowledgement_needs_an_operator_and_outlives_its_gateway(rig):
    await rig.start(0)
    rig.publish(POOR, count=3)
    (alarm_id,) = await until(lambda: list(book(rig).alarms))
    viewer, first, second = (
        add_token(rig.root, *holder)
        for holder in [("wall", "viewer"), ("day desk", "operator"), ("night desk", "operator")]
    )
    for token, status in [(None, 401), ("wrong", 401), (viewer, 403)]:
        assert (await acknowledge(rig, alarm_id, token))[0] == status
    assert (await acknowledge(rig, "other", first))[0] == 404
    assert (await acknowledge(rig, alarm_id, first))[0] == 200
    await rig.stop(0)
    await rig.start(1)
    status, alarm = await acknowledge(rig, alarm_id, second, 1)
    assert (status, alarm["acknowledged_by"]) == (200, "day desk")
    assert [event for event, _ in await happenings(rig, 1)] == ["raised", "acknowledged"]
    revoke_token(rig.root, "night desk")
    assert (await acknowledge(rig, alarm_id, second, 1))[0] == 401
    rig.publish(mode(damping=1.0), count=3)
    await until(lambda: book(rig, 1).alarms[alarm_id].level == "emergency")
    assert book(rig, 1).alarms[alarm_id].acknowledged_by is None


async def test_a_gateway_that_lags_or_restarts_does_not_judge_the_past_again(rig):
    await rig.start(0, 1)
    rig.links[1].lagging = True
    for damping in (4.0, 9.0, 4.0):
        rig.publish(mode(damping=damping), count=20)
    await rig.settled()
    rig.links[1].lagging = False
    await rig.stop(0)
    await rig.start(0)
    await rig.settled()
    assert [event for event, _ in await happenings(rig)] == ["raised", "cleared", "raised"]


async def test_a_ringdown_while_no_gateway_ran_still_raises_its_alarm(rig):
    rig.publish(POOR, count=4)
    rig.publish(count=50)
    await rig.start(0)
    await rig.settled()
    assert await happenings(rig) == [("raised", "low_damping")]


async def test_the_changes_of_one_record_share_an_entry_of_the_log(rig):
    await rig.start(0, 1)
    claims = [notice(hz=0.3 * n, amplitude=30, areas=[n], confirmed=False) for n in range(1, 13)]
    rig.publish(*claims, count=4)
    await until(lambda: len(book(rig, 0).active()) == len(book(rig, 1).active()) == 12)
    assert await happenings(rig, 0) == await happenings(rig, 1) == [("raised", "unconfirmed")] * 12
    assert sum(b'"raised"' in each.value for each in rig.shared.events) == 2


async def test_the_book_survives_the_loss_of_the_logs_oldest_entries(rig, monkeypatch):
    monkeypatch.setattr(log, "SNAPSHOT_EVERY", 4)
    await rig.start(0)
    rig.publish(POOR, count=3)
    for step in range(8):
        rig.publish(POOR, mode(hz=0.4 + 0.07 * step))
    await rig.settled()
    del rig.shared.events[:7]
    await rig.start(1)
    await rig.settled()
    assert book(rig, 1) == book(rig, 0)
    assert len(book(rig, 1).active()) == 1


async def test_gateways_agree_on_identities_whenever_they_started(rig):
    await rig.start(0)
    rig.publish(mode(hz=0.62))
    for step in range(40):
        rig.publish(mode(hz=0.25 + 0.002 * step), mode(hz=0.62 - 0.001 * step))
    await rig.settled()
    await rig.start(1)
    await rig.settled()
    trends = [(await rig.get("/v1/trend", number)).json["rows"] for number in (0, 1)]
    assert trends[0] == trends[1]
    assert {tuple(point["id"] for point in row["modes"]) for row in trends[0][1:]} == {(2, 1)}


async def test_having_no_records_alarms_without_the_ledger_and_is_logged_later(
    rig, hook, monkeypatch
):
    for name in ("RAISE_AFTER_S", "CLEAR_AFTER_S", "TICK_S"):
        monkeypatch.setattr(silence, name, 0.02)
    rig.publish()
    await rig.start(0)
    rig.links[0].cut = True
    rig.now_s += 20
    await until(lambda: hook.taken)
    assert [each["kind"] for each in (await rig.get("/v1/overview")).json["alarms"]] == [
        "no_records"
    ]
    rig.publish(count=10)
    rig.links[0].cut = False
    alarms = rig.gateways[0].alarms
    await until(lambda: len(alarms.log.history) == 2 and not alarms.log.book.owed)
    assert await happenings(rig) == [("raised", "no_records"), ("cleared", "no_records")]
    assert [event["event"] for event in hook.taken] == ["raised", "cleared"]


async def test_an_acknowledged_alarm_for_no_records_is_cleared_once(rig, monkeypatch):
    for name in ("RAISE_AFTER_S", "CLEAR_AFTER_S", "TICK_S"):
        monkeypatch.setattr(silence, name, 0.02)
    rig.publish()
    await rig.start(0)
    rig.now_s += 20
    (alarm_id,) = await until(lambda: list(book(rig).alarms))
    await acknowledge(rig, alarm_id, add_token(rig.root, "day", "operator"))
    rig.publish(count=10)
    alarms = rig.gateways[0].alarms
    await until(lambda: len(alarms.log.history) >= 3)
    assert [event for event, _ in await happenings(rig)] == ["raised", "acknowledged", "cleared"]
    assert not book(rig).alarms


async def test_an_alarm_that_has_escalated_is_not_acknowledged_unseen(rig):
    token = add_token(rig.root, "day", "operator")
    await rig.start(0)
    rig.publish(POOR, count=3)
    (alarm_id,) = await until(lambda: list(book(rig).alarms))
    rig.publish(mode(damping=1.0), count=3)
    await until(lambda: book(rig).alarms[alarm_id].level == "emergency")
    path = f"/v1/alarms/{alarm_id}/acknowledge?escalations="
    assert (await post(rig, f"{path}0", token))[0] == 409
    assert book(rig).alarms[alarm_id].acknowledged_at is None
    assert (await post(rig, f"{path}1", token))[1]["acknowledged_by"] == "day"


async def test_an_operator_shelves_an_area_for_both_gateways_and_puts_it_back(rig):
    token = add_token(rig.root, "day", "operator")
    await rig.start(0, 1)
    lie = notice(areas=[2], confirmed=False)
    rig.publish(lie, count=4)
    await until(lambda: book(rig).alarms)
    for query, holder, status in [("2", None, 401), ("9", token, 404), ("2,x", token, 400)]:
        assert (await post(rig, f"/v1/alarms/shelve?areas={query}", holder))[0] == status
    assert (await post(rig, "/v1/alarms/shelve?areas=2&seconds=600", token))[0] == 200
    rig.publish(lie, count=4)
    await until(lambda: not book(rig, 1).alarms)
    listed = (await rig.get("/v1/alarms", 1)).json
    assert [(each["area"], each["by"]) for each in listed["shelved"]] == [(2, "day")]
    assert (await post(rig, "/v1/alarms/shelve?areas=2&seconds=0", token, 1))[1]["shelved"] == []
    rig.publish(lie)
    await until(lambda: book(rig).alarms)


async def test_a_late_estimate_alarms_with_its_age_and_is_never_current(rig, hook):
    await rig.start(0)
    rig.publish(mode(damping=-2))
    await rig.settled()
    rig.now_s = rig.end + 2 + 3.7
    await until(lambda: rig.gateways[0].feed.overdue_count)
    rig.publish(mode(damping=-2))
    (posted,) = await until(lambda: hook.taken)
    assert (posted["alarm"]["kind"], posted["alarm"]["age_s"]) == ("growing", 3.7)
    assert (await rig.get("/v1/overview")).json["window"] is None


async def test_the_log_of_the_first_release_opens_and_its_alarms_end(rig):
    def page(number, kind):
        alarm = {"id": kind, "kind": kind, "level": "alert", "text": "Old.", "frequency_hz": 1.6}
        alarm |= {"areas": [1], "gateway": None, "raised_at": rig.end, "changed_at": rig.end}
        alarm |= {"ended_at": None, "acknowledged_at": None, "acknowledged_by": None}
        change = {"type": "alarm", "id": kind, "event": "raised", "at": rig.end, "alarm": alarm}
        before = {"alarms": {}, "owed": {}, "tracks": {"fixes": {}, "last_id": 0}}
        content = {"format": 1, "number": number, "change": change, "gateway": "gateway-0"}
        content |= {"judged_sequence": 0, "for_webhook": False}
        content["book_before"] = None if number else before | {"judged_sequence": 0}
        return LoggedEvent(number + 1, f"alarms/{number}", msgspec.json.encode(content))

    kinds = ["uncertified", "withheld", "forced", "growing", "areas_excluded", "blind"]
    rig.shared.events += [page(number, kind) for number, kind in enumerate(kinds)]
    await rig.start(0)
    listed = {each["id"]: each["kind"] for each in (await rig.get("/v1/alarms")).json["alarms"]}
    assert listed == {kind: kind for kind in kinds} | {"uncertified": "sustained"}
    rig.publish(mode(), count=20)
    await until(lambda: not book(rig).active())


async def test_an_event_that_the_receiver_refuses_blocks_no_later_one(rig, hook):
    hook.refuses = lambda event: (event["event"], event["alarm"]["kind"]) == ("raised", "growing")
    await rig.start(0)
    rig.publish(notice(amplitude=30), count=3)
    rig.publish(POOR, count=20)
    await until(lambda: len(hook.taken) == 2 and not book(rig).owed)
    taken = {(event["event"], event["alarm"]["kind"]) for event in hook.taken}
    assert taken == {("raised", "low_damping"), ("cleared", "growing")}
    assert [e["event"] for post in hook.taken for e in post["earlier"]] == ["raised"]


async def test_an_operator_shelves_a_band_and_puts_it_back(rig):
    token, path = add_token(rig.root, "day", "operator"), "/v1/alarms/shelve?from_hz=0.2&to_hz="
    await rig.start(0, 1)
    for rest, holder, status in [("0.3", None, 401), ("0.1", token, 400), ("nan", token, 400)]:
        assert (await post(rig, path + rest, holder))[0] == status
    assert (await post(rig, f"{path}0.3", token))[0] == 200
    rig.publish(POOR, count=5)
    await rig.settled()
    listed = (await rig.get("/v1/alarms", 1)).json
    assert (listed["alarms"], listed["shelved_bands"][0]["to_hz"]) == ([], 0.3)
    assert (await post(rig, f"{path}0.3&seconds=0", token, 1))[1]["shelved_bands"] == []
    rig.publish(POOR)
    await until(lambda: book(rig).alarms)


async def test_a_swing_has_one_entry_and_one_size_and_only_an_alarm_gives_it_a_level(rig):
    async def grid():
        await rig.settled()
        return (await rig.get("/v1/swings")).json

    await rig.start(0)
    rig.publish(mode(0.6), notice("oscillating", 0.6, 60), count=3)
    calm = await grid()
    assert (calm["state"], [each["level"] for each in calm["swings"]]) == ("well", [None])
    rig.publish(count=15)
    for size in range(30, 40):
        rig.publish(
            withheld(0.7, 10, (-0.2, 0.2)), notice("sustained", 0.7, size, source_areas=[2])
        )
    await until(lambda: book(rig).alarms)
    forced = await grid()
    (swing,), (alarm,) = forced["swings"], (await rig.get("/v1/alarms")).json["alarms"]
    assert forced["headline"] == "Sustained oscillation at 0.70 Hz, at least 39.0 mHz, from area 2"
    assert (swing["alarm"], swing["amplitude_mhz"]) == (alarm["id"], alarm["amplitude_mhz"])
    assert (await rig.get(f"/v1/events/{swing['event']}")).json["alarms"]
    rig.publish(count=20, contributing=[0, 1], silent=[2, 3])
    await until(lambda: all(each.kind == "unseen" for each in book(rig).active()))
    assert (await grid())["headline"] == "50% of the grid is unseen"
