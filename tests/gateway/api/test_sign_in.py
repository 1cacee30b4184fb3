"""Sessions and the security log. This provider can be made to give wrong tokens."""

import asyncio
import json
import shutil
import socket
import time
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from joserfc import jwt
from joserfc.jwk import ECKey, OctKey
from playwright.async_api import async_playwright
from support.gateway import gateway_rig, mode, until
from yarl import URL

from swingwatch.cli.main import dispatch
from swingwatch.cluster.changes import note_settings
from swingwatch.config import load_config, save_config
from swingwatch.config.control_room import OpenId
from swingwatch.gateway import security_log
from swingwatch.gateway.api import sign_in
from swingwatch.gateway.api.access import Access
from swingwatch.gateway.api.routes import GATEWAY, Problem
from swingwatch.gateway.tokens import Holder, add_token, start_session
from swingwatch.system.files import write_durably

KEY, OTHER_KEY = (ECKey.generate_key() for _ in range(2))
NAME = '=<b>"Desk"</b>'


@pytest.fixture
async def rig(tmp_path, monkeypatch):
    async def answer(request):
        return web.json_response(
            {
                "issuer": issuer,
                **dict.fromkeys(["authorization_endpoint", "token_endpoint", "jwks_uri"], issuer),
                "keys": [KEY.as_dict(private=False)],
                "id_token": provider.id_token,
            }
        )

    monkeypatch.setattr(sign_in, "ASK_EVERY_S", 0.02)
    (app := web.Application()).router.add_route("*", "/{path:.*}", answer)
    async with TestServer(app) as server:
        issuer, provider = str(server.make_url("/")), SimpleNamespace(id_token="", server=server)
        settings = OpenId(issuer=issuer, client_id="us", viewers=["staff"], operators=["desk"])
        async with gateway_rig(tmp_path, oidc=settings) as rig:
            rig.provider = provider
            await rig.start(0)
            rig.publish(mode(damping=2), count=5)
            await rig.settled()
            yield rig


async def post(rig, path, token="", **form):
    headers = {"Authorization": f"Bearer {token}"}
    async with rig.session.post(rig.urls[0] + path, data=form, headers=headers) as response:
        return response.status, await response.json()


async def signed_in(rig, key=KEY, algorithm="ES256", **changes):
    begun = (await rig.get("/v1/sign-in?redirect_uri=here")).json
    claims = {"iss": rig.config.gateway.oidc.issuer, "aud": "us", "exp": int(time.time()) + 60}
    claims |= {"sub": "7", "preferred_username": NAME, "groups": ["desk"]}
    claims |= {"nonce": URL(begun["url"]).query["nonce"]} | changes
    rig.provider.id_token = jwt.encode({"alg": algorithm}, claims, key, [algorithm])
    form = {"code": "1", "verifier": begun["verifier"], "redirect_uri": "here"}
    status, answer = await post(rig, "/v1/sign-in/finish", **form)
    return answer.get("token", status)


async def role_of(rig, token):
    overview = await rig.get("/v1/overview", headers={"Authorization": f"Bearer {token}"})
    return (overview.json["holder"] or {}).get("role")


def logged(rig, action):
    files = (rig.root / security_log.FOLDER).glob("*")
    entries = (json.loads(line) for path in files for line in path.read_text().splitlines())
    return [entry for entry in entries if entry["action"] == action]


@pytest.mark.filterwarnings("ignore:.*none")
async def test_expired_forged_and_others_tokens_are_refused(rig):
    wrong = [
        {"exp": int(time.time()) - 100},
        {"key": OTHER_KEY},
        {"key": OctKey.import_key(KEY.thumbprint()), "algorithm": "HS256"},
        {"key": OctKey.generate_key(), "algorithm": "none"},
        {"aud": "another"},
        {"aud": ["us", "another"], "azp": "another"},
        {"iss": "https://other.invalid"},
        {"nonce": "of another sign-in"},
    ]
    assert [await signed_in(rig, **each) for each in wrong] == [401] * len(wrong)
    assert await signed_in(rig, groups="desks") == 403
    assert await role_of(rig, rig.provider.id_token) is None
    await until(lambda: [e["person"] for e in logged(rig, "refusal")] == [None] * 8 + [NAME])


async def test_only_an_operator_acknowledges_and_each_step_is_logged(rig):
    viewer = await signed_in(rig, groups="staff", preferred_username="Wall\n{}")
    operator, (alarm,) = await signed_in(rig), (await rig.get("/v1/alarms")).json["alarms"]
    path = f"/v1/alarms/{alarm['id']}/acknowledge"
    assert (await post(rig, path, viewer))[0] == 403
    assert (await post(rig, path, operator))[1]["acknowledged_by"] == NAME
    await post(rig, "/v1/alarms/shelve?areas=1", operator)
    await rig.get("/v1/alarms/log.csv", headers={"Authorization": f"Bearer {operator}"})
    await post(rig, "/v1/sign-out", operator)
    assert [await role_of(rig, token) for token in (viewer, operator)] == ["viewer", None]
    await until(lambda: logged(rig, "sign-out"))
    for action in ("sign-in", "first use", "acknowledge", "shelve", "download", "sign-out"):
        assert logged(rig, action)[-1]["person"] == NAME
    assert logged(rig, "refusal")[0]["person"] == "Wall {}"


async def test_an_expired_session_reads_only_while_the_provider_is_dead(rig):
    folder = rig.gateways[0].context.data_dir
    token = start_session(folder, "wall", "operator", expires_at=int(rig.now_s) - 1)
    await until(lambda: "wall" not in (folder / "tokens.json").read_text())
    assert await role_of(rig, token) is None
    await rig.provider.server.close()
    await until(lambda: "Nobody can sign in" in str(rig.gateways[0].problems()))
    token = start_session(folder, "wall", "operator", expires_at=int(rig.now_s) - 1)
    await rig.stop(0)
    await rig.start(0)
    await until(lambda: "Nobody can sign in" in str(rig.gateways[0].problems()))
    assert await role_of(rig, token) == "viewer"
    save_config(rig.root, rig.config)
    dispatch(["token", "revoke", "wall", f"--dir={rig.root}"])
    assert await role_of(rig, token) is None


async def test_a_token_expires_and_its_refusal_names_its_holder(rig, capsys, monkeypatch):
    monkeypatch.setenv("SUDO_USER", "admin")
    save_config(rig.root, rig.config)
    dispatch(["token", "add", "new", "--days=1", f"--dir={rig.root}"])
    assert await role_of(rig, capsys.readouterr().out.strip()) == "viewer"
    assert logged(rig, "token add")[0]["person"].startswith("admin@")
    old = add_token(rig.root, "old", "operator", int(rig.now_s))
    assert (await post(rig, "/v1/alarms/shelve?areas=1", old))[0] == 401
    assert (await until(lambda: logged(rig, "refusal")))[0]["person"] == "old"


@pytest.mark.parametrize("family", [socket.AF_INET, socket.AF_UNIX])
async def test_a_change_of_settings_goes_to_syslog(rig, family):
    save_config(rig.root, rig.config)
    with socket.socket(family, socket.SOCK_DGRAM) as syslog:
        syslog.bind(("127.0.0.1", 0) if family == socket.AF_INET else str(rig.root / "s"))
        place, changed = syslog.getsockname(), load_config(rig.root)
        changed.gateway.syslog = (
            f"udp://127.0.0.1:{place[1]}" if family == socket.AF_INET else place
        )
        note_settings(rig.root, rig.config, changed)
        entry = json.loads(syslog.recv(2000).removeprefix(b"<86>swingwatch: "))
    assert entry["changed"] == ["gateway.syslog"] and logged(rig, "settings") == [entry]


async def test_entries_wait_for_syslog_and_a_flood_of_refusals_is_counted(rig, monkeypatch):
    monkeypatch.setattr(security_log, "RETRY_S", 0.02)
    monkeypatch.setattr(security_log, "MOST_FROM_STRANGERS", 2)
    with socket.socket() as syslog:
        syslog.bind(("127.0.0.1", 0))
        rig.config.gateway.syslog = f"tcp://127.0.0.1:{syslog.getsockname()[1]}"
        for _ in range(9):
            await post(rig, "/v1/alarms/shelve?areas=1")
        await until(lambda: "cannot be written to syslog" in str(rig.gateways[0].problems()))
        syslog.listen()
        with (await asyncio.to_thread(syslog.accept))[0] as connection:
            assert b'"refusal"' in connection.recv(2000)
        rig.config.gateway.syslog, rig.gateways[0].security._minute = None, -1
    await until(lambda: sum(entry.get("left_out", 1) for entry in logged(rig, "refusal")) == 9)
    assert len(logged(rig, "refusal")) < 9


@pytest.mark.slow
@pytest.mark.skipif(not shutil.which("chromium"), reason="needs chromium on PATH")
@pytest.mark.parametrize("is_dead", [True, False])
async def test_a_wall_whose_session_expires_asks_only_if_the_provider_is_up(rig, is_dead):
    await rig.stop(0)
    settings = rig.config.gateway
    settings.tls_certificate = "certificates/cluster/gateway-0.pem"
    settings.tls_key = "certificates/cluster/gateway-0.key"
    await rig.start(0)
    folder = rig.gateways[0].context.data_dir
    token = start_session(folder, "wall", "viewer", 9_999_999_999)
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = await browser.new_page(ignore_https_errors=True)
        await page.add_init_script(f"sessionStorage.token = '{token}'")
        await page.goto(rig.urls[0].replace("http", "https"))
        await page.get_by_text("Sign out").wait_for()
        if is_dead:
            await rig.provider.server.close()
            await until(lambda: "Nobody can sign in" in str(rig.gateways[0].problems()))
        sessions = folder / "tokens.json"
        write_durably(
            sessions, sessions.read_bytes().replace(b"9999999999", b"%d" % (rig.now_s - 1))
        )
        if not is_dead:
            await page.locator("#provider button").wait_for()
        for _ in range(4 * is_dead):
            async with page.expect_response("**/v1/overview") as polled:
                pass
            assert (await polled.value).ok and await page.locator("#token-dialog").is_hidden()


async def test_a_wrong_clock_neither_signs_anyone_out_nor_keeps_them_out(rig, monkeypatch):
    token = await signed_in(rig)
    monkeypatch.setattr(time, "time", lambda right=time.time: right() + 86_400)
    await asyncio.sleep(0.5)
    assert await role_of(rig, token) == "operator"
    assert await role_of(rig, await signed_in(rig, exp=int(rig.now_s) + 300)) == "operator"


@pytest.mark.parametrize("path", ["/v1/samples", "/v1/areas/0/samples", "/v1/events/1/package"])
def test_js12_an_expired_session_downloads_no_samples(path):
    def reading(expires_at):
        holder = Holder("wall", "viewer", "", expires_at)
        access = SimpleNamespace(tls=True, needs_token=lambda _: True, _holder=lambda _: holder)
        gateway = SimpleNamespace(clock=SimpleNamespace(now_s=lambda: 100))
        Access._check_read(access, SimpleNamespace(path=path, app={GATEWAY: gateway}))

    reading(101)
    with pytest.raises(Problem, match="sign in again"):
        reading(99)
