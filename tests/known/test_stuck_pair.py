"""A pair whose stream has a stuck timestamp."""

from contextlib import suppress

import numpy as np
import pytest
from support import pmu
from support.archive import SENSORS, open_rig
from support.known import xfail_always

from swingwatch.archive.errors import HalvesDiffer


@pytest.mark.slow
@xfail_always(reason="QF5: a half that has missed some frames of a stuck time is said to differ")
async def test_qf5_a_half_that_missed_frames_of_a_stuck_time_does_not_differ(tmp_path, monkeypatch):
    async with open_rig(tmp_path, monkeypatch, standbys=True) as rig:
        rig.start()
        await rig.settled()
        stuck_s, hz = np.full(30, float(rig.origin_s)), 60 + np.arange(90).reshape(3, 30) / 1000
        run = pmu.run_of(SENSORS, pmu.frames(SENSORS, 0, 1, times_s=stuck_s, frequency_hz=hz), "a")
        for half, own in (0, run), (~0, run.only(list(range(10, 30)))):
            (shipper := rig.shipper(half)).add(own)
            shipper.ship()
            await rig.deliver(half)
        given = None
        with suppress(HalvesDiffer):
            given = [
                each async for each in rig.archive.replay(0, rig.origin_s, rig.origin_s + 0.01)
            ]
        assert given and b"".join(each.frames for each in given) == run.frames
