"""A session should not outlast its account."""

from support.known import xfail_always

from tests.gateway.test_providers import probe_the_provider, rig, signing_in  # noqa: F401
from tests.gateway.test_sign_in import role_of


@xfail_always(reason="JS12: the provider is never asked about a session again")
async def test_js12_a_disabled_account_is_no_operator_an_hour_later(rig):  # noqa: F811
    token = (await signing_in(rig, groups=["desk"]))["token"]
    rig.provider.is_disabled = True
    rig.now_s += 3600
    await probe_the_provider(rig)
    assert await role_of(rig, token) != "operator"


@xfail_always(reason="JS12: while the provider is down, an expired session reads for ever")
async def test_js12_a_session_that_expired_a_year_ago_reads_nothing(rig):  # noqa: F811
    token = (await signing_in(rig, groups=["desk"]))["token"]
    await rig.provider.server.close()
    rig.now_s += 366 * 86_400
    await probe_the_provider(rig)
    assert await role_of(rig, token) is None
