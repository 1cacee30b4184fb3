"""Open bugs in which samples are shown as acknowledged, and in replaying them."""

from support.known import xfail_always


@xfail_always(reason="JS43: a gap of under 1 s soon after another is shown as acknowledged")
async def test_js43_every_gap_of_a_lossy_stream_is_shown(stores):
    for second in range(30):
        stores.shipper().add(stores.run_of(second, second + 0.5))
    await stores.store(30, 31)
    assert len(await stores.ranges()) == 31
