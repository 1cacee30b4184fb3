"""A session that has ended should stay ended."""

from support.known import xfail_live

from swingwatch.gateway import tokens
from swingwatch.gateway.api.sign_in import check_accounts
from swingwatch.gateway.ended_sessions import EndedSessions
from tests.gateway.test_providers import rig, signing_in  # noqa: F401
from tests.gateway.test_sign_in import role_of


@xfail_live(reason="XG4: an end that is yet to be noted is only in memory")
async def test_xg4_an_end_is_noted_even_after_a_restart(rig):  # noqa: F811
    await signing_in(rig, groups=["desk"])
    context, etcd = rig.gateways[0].context, rig.gateways[0].feed.ledger.etcd
    old = (path := context.data_dir / tokens.TOKENS_FILE).read_bytes()
    await rig.stop(0)
    tokens.end_sessions(context.data_dir, lambda _: True)
    await EndedSessions(context, etcd, lambda: rig.now_s).compare()
    path.write_bytes(old)
    await EndedSessions(context, etcd, lambda: rig.now_s).compare()
    assert not tokens.load_holders(context.data_dir)


@xfail_live(reason="JS12: only a refresh token is used to ask about an account")
async def test_js12_a_session_with_no_refresh_token_ends_with_its_account(rig):  # noqa: F811
    del rig.provider.said["refresh_token"]
    token = (await signing_in(rig, groups=["desk"]))["token"]
    rig.provider.is_disabled = True
    await check_accounts(rig.gateways[0])
    assert await role_of(rig, token) is None
