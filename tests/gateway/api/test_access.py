import asyncio
import shutil
import sys
from contextlib import aclosing
from datetime import timedelta
from subprocess import PIPE

import pytest
from support.gateway import mode

from swingwatch.cli.main import dispatch
from swingwatch.cluster import certificates
from swingwatch.cluster.certificates import certify_all, revoke
from swingwatch.config import NodeContext, save_config
from swingwatch.errors import UserError
from swingwatch.gateway.api import access
from swingwatch.gateway.api.access import Access
from swingwatch.gateway.events import heartbeat
from swingwatch.gateway.follow import follow, open_session, read_stream
from swingwatch.gateway.tokens import TOKENS_FILE, add_token, holder_of, revoke_token


def use_tls(rig):
    rig.config.gateway.tls_certificate = "certificates/cluster/gateway-0.pem"
    rig.config.gateway.tls_key = "certificates/cluster/gateway-0.key"


@pytest.mark.parametrize("has_tls", [False, True])
@pytest.mark.parametrize("has_token", [False, True])
async def test_it_leaves_loopback_only_with_both_tls_and_a_token(rig, has_tls, has_token):
    rig.nodes[0].host = "gateway.invalid"  # only chosen here, and never bound or resolved
    if has_tls:
        use_tls(rig)
    if has_token:
        add_token(rig.root, "desk", "viewer")
    host = Access(NodeContext(rig.root, rig.config, "gateway-0")).host
    assert host == ("gateway.invalid" if has_tls and has_token else "127.0.0.1")


async def test_with_tls_every_read_needs_a_token(rig, monkeypatch):
    monkeypatch.setattr(access, "RECHECK_S", 0.02)
    use_tls(rig)
    token = add_token(rig.root, "desk", "viewer")
    entry = rig.publish()
    await rig.start(0)
    url = rig.urls[0].replace("http", "https")
    authority = rig.root / "certificates/cluster/authority.pem"
    async with open_session(authority=authority) as anonymous:
        for path, status in {"/": 200, "/healthz": 200, "/metrics": 401, "/v1/areas": 401}.items():
            async with anonymous.get(url + path) as response:
                assert (path, response.status) == (path, status)
    with pytest.raises(UserError, match="needs a valid token"):
        await anext(follow([url], 0, authority=authority))
    with pytest.raises(UserError, match="certificate"):
        await anext(follow([url], 0, token=token))
    records = follow([url], 0, token=token, authority=authority)
    assert (await anext(records)).body == entry.body
    revoke_token(rig.root, "desk")
    with pytest.raises(UserError, match="needs a valid token"):
        async for _ in records:
            pass


@pytest.mark.slow
async def test_a_slow_client_that_is_catching_up_over_tls_outlasts_a_heartbeat(rig):
    use_tls(rig)
    token = add_token(rig.root, "desk", "viewer")
    rig.publish(mode(shape=bytes(40_000)), count=400)
    await rig.start(0)
    feed = rig.gateways[0].feed
    authority = rig.root / "certificates/cluster/authority.pem"
    async with open_session(authority=authority, token=token) as session:
        events = read_stream(session, rig.urls[0].replace("http", "https"), 0)
        await anext(events)  # and then it reads nothing, until every buffer on the way is full
        reached = None
        while reached != (reached := [each.sequence for each in feed.subscribers.all]):
            await asyncio.sleep(0.1)
        assert 0 < reached[0] < 400
        feed.subscribers.announce(heartbeat(0))
        assert not feed.subscribers.dropped
        async for event in events:
            if event.id == 400:
                break
        await events.aclose()


async def test_without_tls_a_request_must_name_loopback(rig):
    await rig.start(0)
    assert (await rig.get("/v1/overview", headers={"Host": "localhost:8000"})).status == 200
    assert (await rig.get("/v1/overview", headers={"Host": "other.invalid"})).status == 403


async def test_an_unusable_certificate_is_named(rig):
    rig.config.gateway.tls_certificate = rig.config.gateway.tls_key = "absent.pem"
    with pytest.raises(UserError, match=r"absent\.pem"):
        await rig.start(0)


async def test_the_token_command_stores_only_a_hash(rig, capsys):
    save_config(rig.root, rig.config)
    folder = ["--dir", str(rig.root)]
    dispatch(["token", "add", "day desk", "--role", "operator", *folder])
    token = capsys.readouterr().out.strip()
    assert holder_of(rig.root, token).role == "operator"
    assert token not in (rig.root / TOKENS_FILE).read_text()
    with pytest.raises(UserError, match="has a token already"):
        dispatch(["token", "add", "day desk", *folder])
    dispatch(["token", "list", *folder])
    assert capsys.readouterr().out == "operator  day desk\n"
    (rig.root / TOKENS_FILE).write_text("{")
    assert holder_of(rig.root, token) is None


async def test_watch_prints_records_as_served(rig):
    entry = rig.publish()
    await rig.start(0)
    arguments = ["-m", "swingwatch", "watch", "--json", "--after", "0", "--url", rig.urls[0]]
    watch = await asyncio.create_subprocess_exec(sys.executable, *arguments, stdout=PIPE)
    try:
        assert await watch.stdout.readline() == entry.body + b"\n"
    finally:
        watch.kill()
        await watch.wait()


async def test_gw24_a_client_refuses_a_gateways_key_that_was_replaced(rig):
    folder = rig.root / "certificates" / "cluster"
    for suffix in ("pem", "key"):
        shutil.copy(folder / f"gateway-0.{suffix}", rig.root / f"leaked.{suffix}")
    rig.config.revoked = sorted(revoke(rig.root, rig.config, ["gateway-0"]))
    certify_all(rig.root, rig.config)
    assert (folder / "gateway-0.key").read_bytes() != (rig.root / "leaked.key").read_bytes()
    rig.config.gateway.tls_certificate, rig.config.gateway.tls_key = "leaked.pem", "leaked.key"
    token, url = add_token(rig.root, "desk", "operator"), rig.urls[0].replace("http", "https")
    rig.publish(mode())
    await rig.start(0)
    async with aclosing(follow([url], 0, token=token, authority=folder / "authority.pem")) as items:
        with pytest.raises(UserError, match="certificate"):
            await anext(items)


async def test_gw24_a_client_accepts_the_key_that_replaced_a_revoked_one(rig):
    folder = rig.root / "certificates" / "cluster"
    rig.config.revoked = sorted(revoke(rig.root, rig.config, ["gateway-0"]))
    certify_all(rig.root, rig.config)
    files = (str(folder / f"gateway-0.{suffix}") for suffix in ("pem", "key"))
    rig.config.gateway.tls_certificate, rig.config.gateway.tls_key = files
    token, url = add_token(rig.root, "desk", "operator"), rig.urls[0].replace("http", "https")
    rig.publish(mode())
    await rig.start(0)
    async with aclosing(follow([url], 0, token=token, authority=folder / "authority.pem")) as items:
        assert await anext(items)


async def test_ss6_a_gateway_warns_of_a_certificate_that_expires_soon(rig, monkeypatch):
    monkeypatch.setattr(certificates, "CERTIFICATE_LIFE", timedelta(days=80))
    certify_all(rig.root, rig.config, renew=True)
    await rig.start(0)
    assert "init --renew" in str((await rig.get("/v1/cluster")).json["problems"])
    assert b"swingwatch_certificate_expiry_seconds " in (await rig.get("/metrics")).body


FORM = "application/x-www-form-urlencoded"


@pytest.mark.parametrize(
    ("method", "path", "content_type"),
    [
        ("POST", "/v1/sign-in/finish", FORM),
        ("POST", "/v1/sign-in/finish", f"{FORM}; charset=unknown"),
        ("POST", "/v1/sign-in/finish", "multipart/form-data"),
        ("GET", "/console/" + "a" * 300, FORM),
    ],
    ids=["not UTF-8", "unknown charset", "no boundary", "long name"],
)
async def test_wa10_a_malformed_request_is_the_clients_error(rig, method, path, content_type):
    await rig.start(0)
    options = {"data": b"code=\xff", "headers": {"Content-Type": content_type}}
    async with rig.session.request(method, rig.urls[0] + path, **options) as response:
        assert 400 <= response.status < 500
