# SS14: with 8,000 areas, coordinators crash after an outage

**Found by** the model that ran the stress test.

**How it showed.** `init` accepts 8,000 areas. After a stop of nine minutes, each coordinator that leads dies of "an append takes at most 8388608 bytes". With 4,000 areas, the gap is filled.

**Cause.** `Missed.next_append` bounded an append by its records and notices, but not by its bytes, and each refusal lists every area.

**Fix.** It stops at a quarter of the bytes that an append may have.

**Test.** `test_the_refusals_of_8000_areas_fit_in_their_appends` in `tests/protocol/test_starts_and_waits.py`. No live cluster of that size was run.

**Cost.** Each refusal of a gap is encoded once more.
