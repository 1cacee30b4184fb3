"""Open bugs in when one store's samples expire."""

from contextlib import closing

from support.known import xfail_always

from swingwatch.archive.spans import AREA_LANE
from swingwatch.archive.store.disk import StoreFolder
from tests.archive.test_dating import FIRST_S, HOUR_S, store  # noqa: F401


@xfail_always(reason="JS32: a backlog that 0.6.0 acknowledged expires early after the upgrade")
async def test_js32_a_backlog_from_before_the_upgrade_lasts_from_its_acknowledgement(store):  # noqa: F811
    """Release 0.6.0 kept a backlog's ranges, and no note of when it had acknowledged them."""
    store.context.data_dir.mkdir(parents=True, exist_ok=True)
    with closing(StoreFolder(store.context.data_dir, 24 * HOUR_S)) as old:
        old.promises.add([(0, AREA_LANE, 1000 * FIRST_S, 1000 * store.now_s)])
    store.start()
    await store.run_for(hours=6)
    assert not store.has_expired(FIRST_S)
