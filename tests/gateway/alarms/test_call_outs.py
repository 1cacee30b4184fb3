"""Routes: who is told of which alarm and when, by webhook, Alertmanager and mail."""

import asyncio
import email
import email.policy
import shutil
import subprocess
import time
from collections import defaultdict
from types import SimpleNamespace

import apprise
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from aiosmtpd.smtp import SMTP
from support.alarms import Shift, book, post
from support.gateway import is_listening, until
from support.records import mode, notice

from swingwatch.alarms.alarm import alarm_event
from swingwatch.config import NamedMode
from swingwatch.config.desk import CallOut, Guide
from swingwatch.gateway.alarms import call_outs, silence, webhook
from swingwatch.gateway.alarms.messengers import Messenger
from swingwatch.gateway.alarms.receivers import Post
from swingwatch.gateway.tokens import add_token
from swingwatch.net.addresses import free_port
from swingwatch.protocol.timing import latest_end

ALERTMANAGER = shutil.which("prometheus-alertmanager") or shutil.which("alertmanager")
POOR, BAD, GOOD = (mode(damping=pct) for pct in (4.0, 1.0, 9.0))
MARKUP = "<script>alert(1)</script>"


@pytest.fixture
async def hooks(rig, monkeypatch):
    """`add` makes a route to a mock receiver, and `got` lists what that has taken."""
    monkeypatch.setattr(webhook, "RETRY_S", (0.02, 0.02))
    monkeypatch.setattr(webhook, "TICK_S", 0.01)
    monkeypatch.setattr(call_outs, "LOOK_EVERY_S", 0.01)
    state = SimpleNamespace(posts=defaultdict(list), down=set(), hung=set())

    async def receive(request):
        name = request.match_info["name"]
        while name in state.hung:
            await asyncio.sleep(0.01)
        if name in state.down:
            return web.Response(status=500)
        state.posts[name].append(await request.json())
        return web.Response(status=204)

    def add(name, **fields):
        url = str(server.make_url(f"/{name}"))
        rig.config.gateway.routes.append(CallOut(name=name, **{"url": url} | fields))

    state.add, state.got = add, lambda name: [each["event"] for each in state.posts[name]]
    rig.config.gateway.modes = [NamedMode(name="North-South", from_hz=0.2, to_hz=0.3)]
    app = web.Application()
    app.router.add_post("/{name}", receive)
    async with TestServer(app) as server:
        rig.config.gateway.webhook_url = str(server.make_url("/all"))
        yield state
        state.hung.clear()


async def delivered(rig):
    await rig.settled()
    await asyncio.sleep(0.05)  # for any route that is due
    await until(lambda: not any(book(rig, number).owed for number in rig.gateways))


async def test_a_route_takes_an_alarm_up_by_level_and_place_and_follows_it_to_its_end(rig, hooks):
    hooks.add("grave", level="emergency")
    hooks.add("tie", modes=("North-South",))
    hooks.add("hydro", areas=(3,))
    hooks.add("telecoms", about="monitor")
    await rig.start(0, 1)
    for swing in POOR, BAD, GOOD:
        rig.publish(swing, count=20)
    await delivered(rig)
    assert hooks.got("all") == hooks.got("tie") == ["raised", "escalated", "cleared"]
    assert hooks.got("grave") == ["escalated", "cleared"]
    assert hooks.got("hydro") == hooks.got("telecoms") == []
    rig.publish(notice(areas=(2, 3)), count=6)
    await delivered(rig)
    assert (hooks.got("hydro"), len(hooks.got("tie"))) == (["raised"], 3)


async def test_a_second_person_is_called_once_and_only_if_nobody_acknowledges(rig, hooks):
    hooks.add("chief", after_minutes=1)
    hooks.add("deputy", after_minutes=1)
    token = add_token(rig.root, "day", "operator")
    await rig.start(0, 1)
    rig.publish(POOR, count=25)
    await delivered(rig)
    (alarm_id,) = book(rig).alarms
    await post(rig, f"/v1/alarms/{alarm_id}/acknowledge", token)
    rig.publish(POOR, count=25)
    rig.publish(BAD, count=25)
    await delivered(rig)
    assert hooks.got("chief") == []  # its minute began anew with the escalation
    rig.publish(BAD, count=10)
    await delivered(rig)
    await rig.stop()
    await rig.start(1)
    rig.publish(BAD, count=40)
    await delivered(rig)
    await post(rig, f"/v1/alarms/{alarm_id}/acknowledge", token, 1)
    rig.publish(GOOD, count=20)
    await delivered(rig)
    assert [*dict.fromkeys(hooks.got("chief"))] == ["unacknowledged", "acknowledged", "cleared"]
    assert len({each["id"] for each in hooks.posts["chief"]}) == 3
    assert (await rig.get("/v1/shift", 1)).json["alarms"][0]["called"] == ["chief", "deputy"]
    assert book(rig, 1).called == {}


async def test_routes_that_fail_show_hold_up_no_other_and_lose_nothing(rig, hooks, monkeypatch):
    monkeypatch.setattr(webhook, "TAKE_OVER_AFTER_S", 0.1)
    for name in "down", "hung", "well":
        hooks.add(name)
    hooks.add("unset", url=None, url_file="address")
    hooks.down, hooks.hung = {"down"}, {"hung"}
    await rig.start(0)
    for swing in POOR, BAD:
        rig.publish(swing, count=5)
    await until(lambda: len(hooks.got("well")) == 2)
    await until(lambda: "The route down is not taking alarms." in rig.gateways[0].problems())
    states = {each["name"]: each for each in (await rig.get("/v1/routes")).json["routes"]}
    assert (states["down"]["trouble"], states["down"]["waiting"]) == ("HTTP 500", 2)
    assert states["unset"]["trouble"].startswith("cannot read address")
    assert b'route_failing{route="down"} 1' in (await rig.get("/metrics")).body
    token = add_token(rig.root, "day", "operator")
    tried = [(await post(rig, f"/v1/routes/{n}/test", token))[0] for n in ("down", "well", "none")]
    assert (tried, hooks.posts["well"][-1]["alarm"]["title"]) == ([502, 200, 404], "Test")
    await rig.stop()
    hooks.down.clear()
    hooks.hung.clear()
    (rig.root / "address").write_text(rig.config.gateway.webhook_url.replace("/all", "/unset"))
    await rig.start(1)
    await delivered(rig)
    for name in "down", "hung", "unset":
        assert [*dict.fromkeys(hooks.got(name))] == ["raised", "escalated"]


async def test_with_no_ledger_the_routes_are_still_called_and_hear_the_end(rig, hooks, monkeypatch):
    monkeypatch.setattr(silence, "RAISE_AFTER_S", 0.05)
    monkeypatch.setattr(silence, "CLEAR_AFTER_S", 0.05)
    hooks.add("telecoms", about="monitor")
    hooks.add("chief", after_minutes=1)
    hooks.add("planners", about="grid")
    rig.publish()
    await rig.start(0)
    await rig.settled()
    rig.links[0].cut, rig.now_s = True, rig.now_s + 10
    await until(lambda: hooks.got("telecoms"))
    assert hooks.got("chief") == []
    rig.now_s += 62
    await until(lambda: hooks.got("chief"))
    rig.links[0].cut = False
    rig.publish(count=37)
    await until(lambda: "cleared" in hooks.got("chief") and "cleared" in hooks.got("telecoms"))
    assert hooks.got("planners") == []


@pytest.mark.slow
async def test_mail_has_the_alarm_its_guide_and_its_end_all_as_text(rig, hooks):
    mails = []

    async def take(server, session, envelope):
        mails.append(email.message_from_bytes(envelope.content, policy=email.policy.default))
        return "250 OK"

    def session():
        return SMTP(SimpleNamespace(handle_DATA=take), hostname="localhost")

    async with await asyncio.get_running_loop().create_server(session, "127.0.0.1", 0) as server:
        port = server.sockets[0].getsockname()[1]
        url = f"mailto://127.0.0.1:{port}?from=monitor@example.org&to=desk@example.org"
        hooks.add("mail", format="apprise", url=url)
        hooks.add("rich", format="apprise", url=f"{url}&format=html", level="emergency")
        rig.config.gateway.guides = [Guide(mode="North-South", text=MARKUP, contact="Desk 2")]
        await rig.start(0)
        for swing in POOR, GOOD, BAD:
            rig.publish(swing, count=20)
            await delivered(rig)
    assert [each["Subject"] for each in mails[:2]] == [
        "ALERT raised: Low damping at 0.25 Hz",
        "ALERT cleared: Low damping at 0.25 Hz",
    ]
    assert mails[0].get_content_type() == "text/plain"
    text = mails[0].get_content()
    assert MARKUP in text and "Desk 2" in text and "Reduce the power flow" not in text
    (page,) = (part.get_content() for each in mails if (part := each.get_body("html")))
    assert "&lt;script" in page and "<script" not in page


@pytest.fixture
async def firing(rig, hooks):
    """Gives the levels of the grid's alerts that a real Alertmanager fires."""
    if not ALERTMANAGER:
        pytest.skip("needs prometheus-alertmanager on PATH")
    address, settings = f"127.0.0.1:{(port := free_port())}", rig.root / "alertmanager.yml"
    settings.write_text("route: {receiver: nobody}\nreceivers: [{name: nobody}]\n")
    options = f"--config.file={settings}", f"--storage.path={rig.root}", "--cluster.listen-address="
    command = [ALERTMANAGER, f"--web.listen-address={address}", *options]
    hooks.add("the pager", format="alertmanager", url=f"http://{address}", about="grid")

    async def firing(field="severity"):
        async with rig.session.get(f"http://{address}/api/v2/alerts") as response:
            return [(each | each["labels"])[field] for each in await response.json()]

    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
        try:
            await until(lambda: is_listening(port))
            rig.end = latest_end(time.time()) - 110  # since it goes by the real time
            rig.now_s = rig.end
            yield firing
        finally:
            process.terminate()


@pytest.mark.slow
async def test_a_real_alertmanager_has_one_alert_at_the_alarms_level_until_it_ends(rig, firing):
    await rig.start(0)
    rig.publish(count=25)
    for swing, count, levels in (POOR, 5, ["alert"]), (BAD, 5, ["emergency"]), (GOOD, 20, []):
        rig.publish(swing, count=count)
        await delivered(rig)
        assert await firing() == levels


@pytest.mark.slow
async def test_a_gateway_that_is_cut_off_prolongs_an_alert_but_never_revives_it(
    rig, hooks, firing, monkeypatch
):
    async def repeat():
        pager = rig.gateways[1].alarms.call_outs.webhooks["the pager"]
        pager._repeat_due_s, taken = dict.fromkeys(pager._repeat_due_s, 0), pager._taken
        await until(lambda: pager._taken > taken)

    monkeypatch.setattr(webhook, "VALID_FOR_S", 300)  # however slowly this runs
    await rig.start(0, 1)
    rig.publish(count=25)
    rig.publish(BAD, count=5)
    await delivered(rig)
    rig.links[1].cut, (until_at,) = True, await firing("endsAt")
    rig.now_s += 2
    await repeat()
    assert (await firing("endsAt"))[0] > until_at
    rig.publish(GOOD, count=20)
    await rig.settled()
    await until(lambda: not book(rig).active() and not book(rig).owed)
    await repeat()
    assert await firing() == []


async def test_a_secret_that_comes_late_is_read_while_the_gateway_runs(rig, hooks):
    hooks.add("late", url=None, url_file="address")
    await rig.start(0)
    rig.publish(BAD, count=5)
    await until(lambda: hooks.got("all"))
    (rig.root / "address").write_text(rig.config.gateway.webhook_url.replace("/all", "/late"))
    await until(lambda: hooks.got("late"))


async def test_each_message_has_a_new_service_that_splits_a_long_text(monkeypatch):
    """One that is kept waits for an hour when the local time goes back."""
    sent = []

    def send(service, body, **_):
        sent.append((service, body))
        return True

    service = type(apprise.Apprise(url := "json://127.0.0.1:9")[0])
    monkeypatch.setattr(service, "send", send)
    monkeypatch.setattr(service, "body_maxlen", 1000)
    messenger, shift = Messenger(url, "chat", lambda _: "Cut the tie. " * 100), Shift()
    shift.windows(5, BAD)
    (alarm,) = shift.book.active()
    for _ in range(2):
        await messenger.send(None, Post([alarm_event("raised", shift.end, alarm)], 0), 0)
    assert len({id(service) for service, _ in sent}) == 2
    assert max(len(body) for _, body in sent) <= 1000 and alarm.id in sent[-1][1]
