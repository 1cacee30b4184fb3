"""Open bugs in which samples are shown as acknowledged, and in replaying them."""

from support.known import xfail_always


@xfail_always(reason="JS43: a gap that ends within 5 s of another is shown as acknowledged")
async def test_js43_an_outage_soon_after_a_lost_frame_is_in_no_range(stores):
    for span_s in ((0, 1), (1.1, 2)):
        stores.shipper().add(stores.run_of(*span_s))
    await stores.store(5, 7)
    assert not any(start_s < 3 < end_s for start_s, end_s in await stores.ranges())
