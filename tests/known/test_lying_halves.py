"""What a lying half can still cost the other."""

import random

import pytest
from support.archive import eventually, open_rig

from swingwatch.archive import messages
from swingwatch.archive.batch import Contents, make_batch
from swingwatch.phasor.raw import RawRun


@pytest.mark.xfail(strict=True, reason="SB1: a lying half uses up its area's share for events")
async def test_sb1_a_lying_standby_costs_its_area_no_held_samples(tmp_path, monkeypatch):
    async with open_rig(tmp_path, monkeypatch, standbys=True) as rig:
        rig.config.archive.held_bytes = 100_000
        rig.start()
        await rig.settled()
        await rig.store_three_copies(0, 2)
        at_ms, noise = rig.origin_s * 1000, random.Random(0).randbytes(200_000)
        junk = Contents([RawRun("junk", b"", 0.0, noise, [0.0], quarantined=True)], [])
        async with rig.links_of("standby-0") as links:
            put = messages.Put(make_batch(~0, at_ms, at_ms + 1000, [], junk).blob)
            await links.ask_all(put, messages.Done)
        await rig.hold("event", 0, 2)
        await rig.let_expire()
        await eventually(lambda: all(store.trimmer._settled for store in rig.stores.values()))
        assert await rig.retained() == {"event"}
