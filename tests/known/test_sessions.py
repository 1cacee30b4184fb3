"""A session that has ended should stay ended."""

from support.known import xfail_live

from swingwatch.gateway.api.sign_in import check_accounts
from tests.gateway.test_providers import rig, signing_in  # noqa: F401
from tests.gateway.test_sign_in import role_of


@xfail_live(reason="JS12: once its access token has run out, nothing can ask about an account")
async def test_js12_a_session_ends_with_its_account_after_its_access_token(rig):  # noqa: F811
    rig.provider.said |= {"refresh_token": "", "expires_in": 30}
    token = (await signing_in(rig, groups=["desk"]))["token"]
    rig.provider.is_disabled = True
    await check_accounts(rig.gateways[0])
    assert await role_of(rig, token) is None
