import asyncio

import pytest
from support.archive import eventually
from support.known import xfail_always

from tests.ledger.test_centres import are_level, marking, rig  # noqa: F401


@pytest.mark.slow
@xfail_always(reason="JS24: a centre that is behind acknowledges nothing once the other is lost")
async def test_js24_a_centre_that_has_missed_samples_still_takes_new_ones(rig):  # noqa: F811
    async with marking(rig, "store-0", "store-2"):
        async with marking(rig, "store-1", "store-3"):
            await eventually(lambda: are_level(rig))
        await rig.store(0, 3)
    async with marking(rig, "store-1", "store-3"):
        rig.feed(3, 4)
        for _ in range(30):
            await asyncio.sleep(0.1)
            rig.shipper().ship()
        assert not rig.shipper().waiting
