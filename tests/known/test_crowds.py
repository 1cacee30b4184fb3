"""Open bugs that show with a thousand areas or clients. Each test counts its cause in the small."""

import asyncio
from types import SimpleNamespace

from support.known import xfail_always

from swingwatch.archive.copies import Copies
from swingwatch.gateway.history import looks


@xfail_always(reason="NX4: the survey reads the areas one after another")
async def test_nx4_the_survey_waits_for_several_areas_at_once():
    steps = []

    async def read(*_):
        steps.append("asked")
        await asyncio.sleep(0)
        steps.append("answered")
        yield {}

    readers = SimpleNamespace(stream=read, used_s=0)
    await looks._within_shares(readers, {area: [0] for area in range(20)}, 2)
    assert steps[:2] == ["asked", "asked"]


@xfail_always(reason="NR1: an echo's source is fetched from the stores in the order of their names")
async def test_nr1_an_echos_source_is_fetched_from_a_near_store_first():
    asked = []

    async def ask(store, *_):
        asked.append(store)

    copies = Copies(SimpleNamespace(ask=ask, is_far=lambda store: store == "store-0"), 0)
    copies.heard = {"store-0", "store-1"}
    await copies.peek(None)
    assert asked[0] == "store-1"
