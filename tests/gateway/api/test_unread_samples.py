"""A replay from the API says whose frames it may have left out, and can give them."""

import io
import zipfile

from support import pmu

from swingwatch.archive.remarks import Remarks
from swingwatch.phasor.raw import RawRun


async def test_frames_with_no_configuration_are_named_and_can_be_had(rig):
    sensors, unread = pmu.configuration(), []
    frames = pmu.frames(sensors, 0, 2)

    async def check(*_):
        remarks = Remarks()
        for name in unread:
            remarks.note(RawRun(name, b"", 1.0, b"?", [0.0], doubts=b"\3"))
        return remarks

    runs = [pmu.run_of(sensors, frames), RawRun("b", b"", 1.0, b"unread", [1.0], True)]
    rig.stores.runs_of, rig.stores.check = lambda *_: runs, check
    await rig.start(0)
    path = "/v1/areas/0/samples?from=0&to=2"
    for unread[:], named in (([], None), (["b", "c,\r\nd"], "b, c%2C%0D%0Ad")):
        async with rig.session.get(rig.urls[0] + path) as response:
            assert response.headers.get("Swingwatch-Unread-Streams") == named
            assert ("'b' has frames" in response.headers.get("Swingwatch-Remarks", "")) == bool(
                named
            )
            assert (await response.read()).endswith(frames)
    async with rig.session.get(f"{rig.urls[0]}{path}&quarantined=1") as response:
        assert await response.read() == b"unread"
    bundle = zipfile.ZipFile(io.BytesIO((await rig.get("/v1/samples?from=0&to=2&areas=1,0")).body))
    assert bundle.namelist() == ["area-1.c37", "area-0.c37", "replay.json"]
    assert bundle.read("area-0.c37").endswith(frames)
    assert (await rig.get(f"{path}&quarantined=1&format=csv")).status == 400
