"""A key or a token should open only what it is for, and nothing once it is revoked."""

import shutil
from contextlib import aclosing, suppress

import pytest
from support.known import xfail_always

from swingwatch.cluster.certificates import certify_all, revoke
from swingwatch.errors import UserError
from swingwatch.gateway.follow import Published, follow
from swingwatch.gateway.tokens import add_token
from tests.cluster.test_init import init, keys_in, root  # noqa: F401
from tests.gateway.test_access import use_tls


@xfail_always(reason="JS13: a machine's nodes share one user, and one folder with all their keys")
def test_js13_no_area_is_given_a_key_that_the_ledger_accepts(init, root):  # noqa: F811
    init()
    for bundle in (root / "bundles").iterdir():
        keys = " ".join(keys_in(bundle))
        assert not ("/area-" in keys and "certificates/ledger/" in keys)


@xfail_always(reason="JS36: a client learns of a revoked key only from a new authority.pem")
async def test_js36_a_client_that_has_met_a_gateways_new_key_refuses_its_old_one(rig):
    async def is_accepted():
        await rig.start(0)
        try:
            async with aclosing(follow([url], 0, token=token, authority=authority)) as items:
                with suppress(UserError):
                    return isinstance(await anext(items), Published)
        finally:
            await rig.stop(0)

    old = shutil.copytree(rig.root / "certificates/cluster", rig.root / "old")
    rig.config.revoked = sorted(revoke(rig.root, rig.config, ["gateway-0"]))
    certify_all(rig.root, rig.config)
    token, url = add_token(rig.root, "desk", "operator"), rig.urls[0].replace("http", "https")
    authority, settings = old / "authority.pem", rig.config.gateway
    rig.publish()
    use_tls(rig)
    if not await is_accepted():
        pytest.fail("the new key is refused")
    settings.tls_certificate, settings.tls_key = "old/gateway-0.pem", "old/gateway-0.key"
    assert not await is_accepted()
