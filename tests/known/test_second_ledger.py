"""A second history that nothing marks."""

import json

from support.known import xfail_always


@xfail_always(reason="JS11: an id does not say which history it is of")
async def test_js11_a_client_that_resumes_from_a_lost_record_hears_of_the_loss(rig):
    """The client has a fifth record, which the ledger has lost and numbered again."""
    rig.publish(count=3)
    lost_after, rig.end = rig.end, rig.end + 600
    rig.publish(gap_after=lost_after)
    rig.publish(count=3)
    await rig.start(0)
    async with rig.session.get(rig.urls[0] + "/v1/stream?after=5") as response:
        if response.status == 200:
            first = await anext(line async for line in response.content if b'"sequence"' in line)
            assert json.loads(first.removeprefix(b"data:"))["gap_after"] == lost_after
