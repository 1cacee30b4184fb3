"""Signing in and out works with the providers that control rooms have."""

import asyncio
import base64
import errno
import socket
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from joserfc import jws, jwt
from support.gateway import gateway_rig, until
from yarl import URL

from swingwatch.config.control_room import OpenId
from swingwatch.gateway import tokens
from swingwatch.gateway.api import sign_in
from swingwatch.gateway.ended_sessions import EndedSessions
from tests.gateway.api.test_sign_in import KEY, role_of

PERSON = {"sub": "7", "preferred_username": "day"}


@pytest.fixture
async def rig(tmp_path):
    """Its provider gives `said`. If `basic` is set, it takes the client's secret only that way."""

    async def answer(request):
        await asyncio.sleep(provider.delay_s * (request.path == "/token"))
        if request.path == "/token" and provider.basic not in (
            None,
            request.headers.get("Authorization"),
        ):
            return web.json_response({"error": "invalid_client"}, status=401)
        if refusal := provider.refusals.get((await request.post()).get("refresh_token")):
            body = refusal[1] and f'{{"error": "{refusal[1]}"}}'
            return web.Response(text=body, status=refusal[0])
        if request.path in ("/token", "/userinfo") and provider.is_disabled:
            return web.json_response({"error": "invalid_grant"}, status=400)
        return web.json_response(provider.user if request.path == "/userinfo" else provider.said)

    (app := web.Application()).router.add_route("*", "/{path:.*}", answer)
    async with TestServer(app) as server:
        issuer = str(server.make_url("/"))
        said = {
            f"{name}_endpoint": issuer + name for name in ("authorization", "token", "userinfo")
        }
        said |= {"issuer": issuer, "jwks_uri": issuer, "keys": [KEY.as_dict(private=False)]}
        said |= {"access_token": "a", "refresh_token": "r", "token_type": "Bearer"}
        provider = SimpleNamespace(said=said, user=PERSON, basic=None, is_disabled=False, delay_s=0)
        provider.refusals = {}  # a status and an error, by refresh token
        settings = OpenId(issuer=issuer, client_id="us", viewers=["staff"], operators=["desk"])
        async with gateway_rig(tmp_path, oidc=settings) as rig:
            rig.provider, provider.server = provider, server
            rig.publish()
            await rig.start(0)
            await until(lambda: "sign-in" in rig.gateways[0].security.problems)
            yield rig


async def post(rig, path, token="", **form):
    headers = {"Authorization": f"Bearer {token}"}
    async with rig.session.post(rig.urls[0] + path, data=form, headers=headers) as response:
        is_json = response.content_type == "application/json"
        return {"status": response.status} | (await response.json() if is_json else {})


async def begin(rig):
    return await rig.get("/v1/sign-in?redirect_uri=here")


async def signing_in(rig, header=(), **claims):
    begun = (await begin(rig)).json
    claims |= PERSON | {"iss": rig.config.gateway.oidc.issuer, "aud": "us"}
    claims |= {"exp": int(rig.now_s) + 300, "nonce": URL(begun["url"]).query["nonce"]}
    lenient = jws.JWSRegistry(strict_check_header=False)
    rig.provider.said["id_token"] = jwt.encode(
        dict(header, alg="ES256"), claims, KEY, registry=lenient
    )
    form = {"code": "1", "verifier": begun["verifier"], "redirect_uri": "here"}
    return await post(rig, "/v1/sign-in/finish", **form)


async def probe_the_provider(rig):
    """Runs the gateway's own job for one pass, and gives the error that ended it, if any."""
    del (problems := rig.gateways[0].security.problems)["sign-in"]
    job = asyncio.create_task(sign_in.keep_ending_expired(rig.gateways[0]))
    await until(lambda: job.done() or "sign-in" in problems)
    return None if job.cancel() else job.exception()


async def test_xs2_a_malformed_address_in_the_description_is_only_a_problem(rig):
    rig.provider.said["jwks_uri"] = "https://[idp-host]/keys"
    assert await probe_the_provider(rig) is None
    assert "Nobody can sign in" in str(rig.gateways[0].problems())


async def test_xs4_signing_in_after_a_sign_out_asks_who_is_there(rig):
    """This provider has no `end_session_endpoint`, so only the request can make it ask."""
    await post(rig, "/v1/sign-out", (await signing_in(rig, groups=["desk"]))["token"])
    query = URL((await begin(rig)).json["url"]).query
    assert query.get("prompt") == "login" or query.get("max_age") == "0"


async def test_xs6_groups_from_the_userinfo_endpoint_count(rig):
    rig.provider.user = PERSON | {"groups": ["desk"]}
    assert "token" in await signing_in(rig)
    rig.provider.user |= {"sub": "another"}
    assert (await signing_in(rig))["status"] == 401


async def test_xs7_an_unknown_parameter_that_is_not_critical_is_ignored(rig):
    assert "token" in await signing_in(rig, {"client_id": "us"}, groups=["desk"])


async def test_xs8_a_provider_is_reached_through_the_proxy(rig, monkeypatch):
    settings = rig.config.gateway.oidc
    for name in ("no_proxy", "NO_PROXY"):
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setenv("http_proxy", settings.issuer)  # the mock answers for any host
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        settings.issuer = rig.provider.said["issuer"] = "http://{}:{}/".format(
            *closed.getsockname()
        )
        assert "url" in (await begin(rig)).json


async def test_xs9_a_provider_that_takes_only_http_basic_signs_people_in(rig):
    (secret := rig.root / "secret").write_text("word")
    rig.config.gateway.oidc.client_secret_file = str(secret)
    rig.provider.said["token_endpoint_auth_methods_supported"] = ["client_secret_basic"]
    rig.provider.basic = f"Basic {base64.b64encode(b'us:word').decode()}"
    assert "token" in await signing_in(rig, groups=["desk"])


async def test_xs12_a_person_in_too_many_groups_is_not_said_to_be_in_none(rig):
    sources = {"src1": {"endpoint": rig.provider.said["userinfo_endpoint"]}}
    answer = await signing_in(rig, _claim_names={"groups": "src1"}, _claim_sources=sources)
    assert "gave no `groups`" in answer["error"]


async def test_xs13_a_missing_secret_is_named(rig):
    rig.config.gateway.oidc.client_secret_file = str(rig.root / "missing")
    assert (await signing_in(rig, groups=["desk"]))["status"] == 503
    await probe_the_provider(rig)
    assert "Nobody can sign in" in str(rig.gateways[0].problems())


async def test_dr12_signing_out_works_on_a_disk_that_takes_no_writes(rig, monkeypatch):
    def refuse(*_):
        raise OSError(errno.EROFS, "Read-only file system")

    token = (await signing_in(rig, groups=["desk"]))["token"]
    monkeypatch.setattr(tokens, "write_durably", refuse)
    await post(rig, "/v1/sign-out", token)
    assert await role_of(rig, token) is None
    monkeypatch.undo()
    await probe_the_provider(rig)
    assert tokens.holder_of(rig.gateways[0].context.data_dir, token) is None


async def test_js12_a_session_ends_with_its_account_even_after_a_restart(rig, monkeypatch):
    def refresh_tokens():
        return [each.refresh_token for each in tokens.load_holders(folder)]

    token = (await signing_in(rig, groups=["desk"]))["token"]
    folder, rig.provider.said["refresh_token"] = rig.gateways[0].context.data_dir, "the next"
    monkeypatch.setattr(sign_in, "ACCOUNTS_EVERY_S", 0.02)
    await rig.stop(0)
    await rig.start(0)
    await until(lambda: refresh_tokens() == ["the next"])
    assert await role_of(rig, token) == "operator"
    rig.provider.is_disabled = True
    await until(lambda: not refresh_tokens())
    assert await role_of(rig, token) is None


async def test_js12_a_session_that_expired_a_week_ago_reads_nothing(rig):
    token = (await signing_in(rig, groups=["desk"]))["token"]
    await rig.provider.server.close()
    rig.now_s += 7 * 86_400
    await probe_the_provider(rig)
    assert await role_of(rig, token) is None


async def test_fc2_an_old_disk_does_not_bring_a_session_back(rig):
    ended, kept = [(await signing_in(rig, groups=["desk"]))["token"] for _ in range(2)]
    context, etcd = rig.gateways[0].context, rig.gateways[0].feed.ledger.etcd
    old = (path := context.data_dir / tokens.TOKENS_FILE).read_bytes()
    await (follower := EndedSessions(context, etcd, lambda: rig.now_s)).compare()
    await post(rig, "/v1/sign-out", ended)
    await follower.compare()
    await rig.stop(0)
    path.write_bytes(old)
    await rig.start(0)
    await until(lambda: len(tokens.load_holders(context.data_dir)) < 2)
    assert [await role_of(rig, token) for token in (ended, kept)] == [None, "operator"]


async def test_xg5_a_provider_that_lists_no_methods_gets_http_basic(rig):
    (secret := rig.root / "secret").write_text("word")
    rig.config.gateway.oidc.client_secret_file = str(secret)
    rig.provider.basic = f"Basic {base64.b64encode(b'us:word').decode()}"
    assert "token" in await signing_in(rig, groups=["desk"])


async def test_xg3_a_slow_answer_to_a_refresh_is_not_lost(rig, monkeypatch):
    await signing_in(rig, groups=["desk"])
    monkeypatch.setattr(sign_in, "ANSWER_S", 0.01)
    rig.provider.said["refresh_token"], rig.provider.delay_s = "the next", 0.05
    await sign_in.check_accounts(rig.gateways[0])
    (session,) = tokens.load_holders(rig.gateways[0].context.data_dir)
    assert session.refresh_token == "the next"


async def test_xg4_an_end_is_noted_even_after_a_restart(rig):
    await signing_in(rig, groups=["desk"])
    context, etcd = rig.gateways[0].context, rig.gateways[0].feed.ledger.etcd
    old = (path := context.data_dir / tokens.TOKENS_FILE).read_bytes()
    await rig.stop(0)
    tokens.end_sessions(context.data_dir, lambda _: True)
    await EndedSessions(context, etcd, lambda: rig.now_s).compare()
    assert not tokens.unnoted_ends(context.data_dir)
    path.write_bytes(old)
    await EndedSessions(context, etcd, lambda: rig.now_s).compare()
    assert not tokens.load_holders(context.data_dir)


async def test_js12_a_session_with_no_refresh_token_ends_with_its_account(rig):
    del rig.provider.said["refresh_token"]
    token = (await signing_in(rig, groups=["desk"]))["token"]
    await sign_in.check_accounts(rig.gateways[0])
    assert await role_of(rig, token) == "operator"
    rig.provider.is_disabled = True
    await sign_in.check_accounts(rig.gateways[0])
    assert await role_of(rig, token) is None


async def test_each_account_is_checked_whatever_the_provider_says_of_the_others(rig):
    fates = {
        (400, "invalid_request"): None,  # Dex, of a revoked token
        (500, "invalid_request"): "viewer",  # Dex, of a removed account
        (503, "temporarily_unavailable"): "operator",
        (401, "invalid_client"): "operator",
        (400, "invalid_grant"): None,
        (400, ""): None,  # Glewlwyd, of a removed account
    }
    sessions, gateway = [], rig.gateways[0]
    for number, refusal in enumerate(fates):
        rig.provider.said["refresh_token"] = str(number)
        sessions.append((await signing_in(rig, groups=["desk"]))["token"])
        rig.provider.refusals[str(number)] = refusal
    await sign_in.check_accounts(gateway)
    assert [await role_of(rig, token) for token in sessions] == list(fates.values())
    assert "cannot be checked" in gateway.security.problems["accounts"]
    rig.provider.refusals.clear()
    await sign_in.check_accounts(gateway)
    assert await role_of(rig, sessions[1]) == "operator"
    assert not gateway.security.problems["accounts"]


async def test_a_refresh_token_that_may_not_be_used_vouches_for_nobody(rig):
    token = (await signing_in(rig, groups=["desk"]))["token"]
    rig.provider.refusals["r"] = 403, ""
    for role in "operator", "operator", "viewer":
        await sign_in.check_accounts(rig.gateways[0])
        assert await role_of(rig, token) == role
        rig.now_s += sign_in.ACCOUNTS_EVERY_S + 20


@pytest.mark.parametrize(
    ("operators", "role"), [(["desk", "more"], "operator"), (["other"], None), (None, None)]
)
async def test_sessions_end_when_a_group_or_the_provider_is_taken_away(rig, operators, role):
    token = (await signing_in(rig, groups=["desk"]))["token"]
    if operators:
        rig.config.gateway.oidc.operators = operators
    else:
        rig.config.gateway.oidc = None
    await probe_the_provider(rig)
    assert await role_of(rig, token) == role


def test_the_groups_rights_are_noted_before_a_new_gateway_has_its_folder(tmp_path):
    settings = SimpleNamespace(oidc=OpenId(issuer="https://id", client_id="us", operators=["desk"]))
    context = SimpleNamespace(data_dir=tmp_path / "data" / "gateway-0")
    assert not sign_in._end_ungranted(SimpleNamespace(context=context, settings=settings))
    assert b"desk" in (context.data_dir / sign_in.GRANTS_FILE).read_bytes()


async def test_an_access_token_that_has_run_out_ends_no_session(rig):
    rig.provider.said |= {"refresh_token": "", "expires_in": 30}
    token = (await signing_in(rig, groups=["desk"]))["token"]
    rig.provider.is_disabled = True  # it refuses an old token in the same way
    await sign_in.check_accounts(rig.gateways[0])
    assert await role_of(rig, token) == "operator"


@pytest.mark.parametrize(("lasts_s", "keeps_role_s"), [(30, 900), (3600, 3540)])
async def test_js12_a_session_only_watches_once_nothing_can_vouch_for_its_account(
    rig, lasts_s, keeps_role_s
):
    rig.provider.said |= {"refresh_token": "", "expires_in": lasts_s}
    token = (await signing_in(rig, groups=["desk"]))["token"]
    rig.now_s += keeps_role_s - 20
    assert await role_of(rig, token) == "operator"
    rig.now_s += 40
    assert await role_of(rig, token) == "viewer"
