"""A ledger that has lost records uses their sequences again (JS11)."""

import asyncio
from contextlib import aclosing

import pytest
from msgspec.structs import replace
from support.gateway import until

from swingwatch.gateway.follow import follow, read_stream
from swingwatch.gateway.positions import Position, reused_sequences


def lose_records(rig):
    """The ledger goes on from its third record, ten minutes later."""
    rig.shared.head = replace(rig.shared.head, lost_after=rig.end)
    rig.end += 600
    rig.publish(count=4)


@pytest.fixture(params=["before_the_start", "while_it_runs"])
async def restored(rig, request):
    rig.publish(count=3)
    if request.param == "before_the_start":
        lose_records(rig)
    await rig.start(0)
    await rig.settled()
    if request.param == "while_it_runs":
        lose_records(rig)
    await rig.settled()
    await until(lambda: rig.gateways[0].feed.reused)
    return rig


async def positions_after(rig, position, count):
    found = []
    async with aclosing(read_stream(rig.session, rig.urls[0], position)) as events:
        while len(found) < count:
            if (event := await anext(events)).id:
                found.append(Position(event.id, event.hash))
    return found


@pytest.mark.parametrize("given", ["5", "5-0123abcd"])
async def test_a_client_that_may_have_a_lost_record_is_told_where_to_resume(restored, given):
    answer = await restored.get("/v1/stream", headers={"Last-Event-ID": given})
    assert answer.status == 409 and answer.json["error"].endswith("Resume after 3")


async def test_a_client_of_the_new_history_resumes_by_the_ids_that_it_got(restored):
    kept, *reused = await positions_after(restored, 2, 5)
    assert str(kept) == "3" and str(reused[0]) == f"4-{restored.shared.entries[3].hash[:8]}"
    assert await positions_after(restored, reused[1], 2) == reused[2:]


async def test_follow_goes_on_through_a_restart_of_its_gateway(restored):
    async with asyncio.timeout(30), aclosing(follow(restored.urls[:1], 3)) as items:
        records = (getattr(each, "published", each) async for each in items)
        sequences = (each.sequence async for each in records if hasattr(each, "sequence"))
        assert [await anext(sequences) for _ in range(4)] == [4, 5, 6, 7]
        await restored.stop(0)
        restored.publish()
        await restored.start(0)
        assert await anext(sequences) == 8


def test_ids_are_plain_sequences_again_beyond_all_that_can_have_been_lost(rig):
    rig.publish(count=3)
    lose_records(rig)
    reused = reused_sequences(rig.shared.head.lost_after, first := rig.shared.entries[3])
    assert len(reused) >= 8 * 300
    assert str(Position.of(replace(first, sequence=reused.stop), reused)) == str(reused.stop)


async def test_nc12_a_client_resumes_by_the_id_that_follow_gave_it(restored):
    async def first_after(given):
        async with asyncio.timeout(30), aclosing(follow(restored.urls[:1], given)) as items:
            records = (getattr(each, "published", each) async for each in items)
            return await anext(each async for each in records if hasattr(each, "sequence"))

    assert (await first_after((await first_after(3)).id)).sequence == 5
