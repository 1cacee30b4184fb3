# US4: two concentrators with the same PMUs counted twice

**Found by** a model that tried release 0.6.0 as a reliability coordinator would.

**How it showed.** 96 PMUs counted as 192. The loss of one concentrator raised no alarm, and left 96 sensors unwatched.

**Cause.** A sensor was known by its stream and its station.

**Fix.** [Copies are merged where values are read](../two-concentrators.md), and a stream that has a copy raises `stream_lost` when it stops.

**Test.** `tests/phasor/test_copies.py`, and `test_us4_*` in `tests/cluster/test_live_changes.py`.
