"""A session that has ended should stay ended."""

from support.known import xfail_live

from swingwatch.gateway import tokens
from swingwatch.gateway.ended_sessions import EndedSessions
from tests.gateway.test_providers import rig, signing_in  # noqa: F401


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
