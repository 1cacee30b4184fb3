"""A gateway whose ledger has lost some old records."""

import asyncio
from contextlib import aclosing

import pytest
from support.gateway import PATIENCE_S
from support.records import notice

from swingwatch.errors import UserError
from swingwatch.gateway.follow import Published, follow
from swingwatch.ledger.chain import RecordsLost, Unavailable


@pytest.fixture
async def rig(rig):
    for _ in range(3):
        rig.publish(notice(), count=5)
        rig.publish(count=123)
    page = rig.links[0].page

    async def page_with_a_hole(after):
        if 128 <= after < 256:
            raise RecordsLost(129, 256)
        return [entry for entry in await page(after) if after > 128 or entry.sequence <= 128]

    rig.links[0].page = page_with_a_hole
    await rig.start(0)
    return rig


async def test_the_events_before_and_after_them_are_listed(rig):
    async with asyncio.timeout(PATIENCE_S):
        while (reply := await rig.get("/v1/events")).status == 503:
            await asyncio.sleep(0.05)
    assert len(reply.json["events"]) == 2
    ends = [rig.shared.entries[at].slot.end for at in (127, 256)]
    assert reply.json["lacking"] == [ends]
    assert (await rig.get(f"/v1/events?from={ends[1]}")).json["lacking"] == []


async def test_a_stream_skips_nothing_and_says_where_to_resume(rig):
    given = []
    async with aclosing(follow(rig.urls[:1], 100)) as items, asyncio.timeout(PATIENCE_S):
        with pytest.raises(UserError, match=r"129 to 256 are lost.*Resume after 256"):
            async for item in items:
                given += [item.sequence] if isinstance(item, Published) else []
    assert given == list(range(101, 129))


@pytest.mark.parametrize("at", [300, 384], ids=["recorded", "to come"])
async def test_a_client_that_waits_for_the_stores_holds_up_no_other(rig, at):
    link, feed = rig.links[0], rig.gateways[0].feed
    between, first_end = link.between, rig.shared.entries[0].slot.end

    async def unless_sealed(series, from_end, *arguments):
        if from_end == first_end:
            raise Unavailable("no store answers")
        return await between(series, from_end, *arguments)

    link.between = unless_sealed
    waiting = asyncio.create_task(feed.place_before(first_end))
    await asyncio.sleep(0.05)
    assert await asyncio.wait_for(feed.place_before(first_end + 2 * at), 5) == at
    link.between = between
    assert await asyncio.wait_for(waiting, 5) == 0
