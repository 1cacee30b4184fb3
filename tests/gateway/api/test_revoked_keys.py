"""A client whose authority.pem is from before a gateway's key was revoked."""

import os
import shutil
from contextlib import aclosing, suppress
from pathlib import Path

import pytest

from swingwatch.cluster.certificates import Authority, certify_all, revoke
from swingwatch.errors import UserError
from swingwatch.gateway.follow import Published, follow, open_session
from swingwatch.gateway.tokens import add_token
from swingwatch.net import learnt_revocations as learnt
from tests.gateway.api.test_access import use_tls


@pytest.fixture
def accepts(rig, tmp_path, monkeypatch):
    """Whether a client with the old authority takes a record from a gateway with that key."""
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    old = shutil.copytree(rig.root / "certificates/cluster", rig.root / "old")
    rig.config.revoked = sorted(revoke(rig.root, rig.config, ["gateway-0"]))
    certify_all(rig.root, rig.config)
    token, url = add_token(rig.root, "desk", "operator"), rig.urls[0].replace("http", "https")
    rig.publish()

    async def is_accepted(key):
        use_tls(rig)
        if key == "old":
            settings = rig.config.gateway
            settings.tls_certificate, settings.tls_key = "old/gateway-0.pem", "old/gateway-0.key"
        await rig.start(0)
        try:
            items = follow([url], 0, token=token, authority=old / "authority.pem")
            async with aclosing(items):
                with suppress(UserError):
                    return isinstance(await anext(items), Published)
        finally:
            await rig.stop(0)

    return is_accepted


@pytest.mark.parametrize("has_cache", [True, False])
async def test_js36_a_client_that_has_met_a_gateways_new_key_refuses_its_old_one(
    rig, accepts, tmp_path, has_cache
):
    if not has_cache:
        (tmp_path / "cache").touch()
    assert await accepts("new")
    if has_cache:
        learnt._heard.clear()  # as in a new process
    shutil.copy(rig.root / "old/authority.pem", rig.root / "certificates/cluster")
    assert not await accepts("old")
    assert await accepts("new")


def test_a_list_that_another_authority_signed_is_ignored(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    ours, other = (Authority.open(tmp_path / name, "cluster") for name in ("ours", "other"))
    (tmp_path / "authority.pem").write_bytes(ours.published([]))
    revoked = learnt.LearntRevocations(tmp_path / "authority.pem")
    revoked.learn(other.published(["a"]))
    revoked.learn(ours.published(["b"]))
    assert (0xA in revoked, 0xB in revoked) == (False, True)


async def test_zx2_the_authority_may_come_through_a_pipe(tmp_path):
    reading, writing = os.pipe()
    with os.fdopen(writing, "wb") as pipe:
        pipe.write(Authority.open(tmp_path, "cluster").published([]))
    with os.fdopen(reading, "rb"):
        async with open_session(authority=Path(f"/dev/fd/{reading}")) as session:
            assert session.connector._ssl.cert_store_stats()["x509"] == 1
