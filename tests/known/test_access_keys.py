"""A key or a token should open only what it is for, and nothing once it is revoked."""

import shutil

from support.known import xfail_always

from tests.cluster.test_init import init, keys_in, root  # noqa: F401
from tests.gateway.test_revoked_keys import accepts  # noqa: F401


@xfail_always(reason="JS13: a machine's nodes share one user, and one folder with all their keys")
def test_js13_no_area_is_given_a_key_that_the_ledger_accepts(init, root):  # noqa: F811
    init()
    for bundle in (root / "bundles").iterdir():
        keys = " ".join(keys_in(bundle))
        assert not ("/area-" in keys and "certificates/ledger/" in keys)


@xfail_always(reason="JS36: a client that has reached no sound gateway knows of no revocation")
async def test_js36_a_client_that_meets_only_the_old_key_refuses_it(rig, accepts):  # noqa: F811
    shutil.copy(rig.root / "old/authority.pem", rig.root / "certificates/cluster")
    assert not await accepts("old")
