# JS44: a range is acknowledged without a stream that is over 60 s late

**Found by** the model that read the project's own admissions, and reproduced by the one that tested the operator's tools.

**How it showed.** An area had a prompt stream and one that was 70 s late. It was cut off for 15 s, and its machine was lost. The replay of its acknowledged range lacked 16.7 s of frames that it had received from the late stream, and named nothing.

**Cause.** `archive/packer.py` did not wait for a stream that was over 60 s behind.

**Fix.** It waits for every stream whose frames are not quarantined, so for about 15 minutes at most. A stream that falls silent is [a bug of its own](ys3-range-passes-a-silent-late-stream.md).

**Test.** `test_js44_*` in `tests/archive/test_held_frames.py`. It replaces a test of the old rule. Two more tests of that rule were made to expect the shorter ranges. One was ST52's, which that weakened. Its strict form is back, and is expected to fail while [YS1](ys1-restart-bars-a-slow-streams-lag.md) is open.

**Cost.** One PMU whose clock is minutes slow delays its area's ranges by as much. A restart of the area leaves that time unacknowledged for good, which takes back most of the gain of [ST52](st52-slow-stream-costs-the-spools-ranges.md). The other streams' frames are still stored at once, and a replay gives them or names their loss.
