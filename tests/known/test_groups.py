"""Open bugs in sign-in."""

from support.known import xfail_always

from swingwatch.gateway.api import sign_in
from tests.gateway.api.test_providers import rig, role_of, signing_in  # noqa: F401


@xfail_always(reason="QB15: a person's groups are read only as they sign in")
async def test_qb15_a_person_who_is_taken_out_of_a_group_loses_its_role(rig):  # noqa: F811
    token = (await signing_in(rig, groups=["desk"]))["token"]
    await signing_in(rig, groups=["staff"])  # from now on the provider gives this ID token
    rig.provider.user = rig.provider.user | {"groups": ["staff"]}
    await sign_in.check_accounts(rig.gateways[0])
    assert await role_of(rig, token) != "operator"
