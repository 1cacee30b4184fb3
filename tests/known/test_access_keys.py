"""A key or a token should open only what it is for, and nothing once it is revoked."""

import shutil

from support.known import xfail_always

from tests.cluster.test_init import init, keys_in, root  # noqa: F401
from tests.gateway.test_revoked_keys import accepts  # noqa: F401


@xfail_always(reason="JS36: a client that has reached no sound gateway knows of no revocation")
async def test_js36_a_client_that_meets_only_the_old_key_refuses_it(rig, accepts):  # noqa: F811
    shutil.copy(rig.root / "old/authority.pem", rig.root / "certificates/cluster")
    assert not await accepts("old")
