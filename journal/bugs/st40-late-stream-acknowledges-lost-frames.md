# ST40: after a restart, a late stream got frames acknowledged that were lost

**Found by** the model that tested the second set of fixes to the samples. It is what the fix of [ST16](st16-ranges-and-late-streams.md) left.

**How it showed.** An area had two PMUs, of which one was 18 s behind, and was killed once. The 72 to 84 frames that it had last read from the punctual PMU were in no replay. Their time was acknowledged 18 s later.

**Cause.** The new process knew nothing of the old one's frames. It acknowledged whatever times the late stream brought, although those were from before its start. It also acknowledged the old one's spool to its end, although the late stream's frames of those times may have been in memory.

**Fix.** In `Packer._doubted`, for an area with several configured streams. A new process claims nothing in the area's lane up to where its foremost stream was at the start. A stream that it has not heard counts as 5 s ahead of the clock, which is the most that escapes quarantine. Frames of those times are stored and claimed in their stream's own lane, so a replay notices their loss. The spans of the last 7 s of batches that each earlier process spooled are not acknowledged either.

**Test.** `test_a_new_process_*` and `test_a_spool_is_not_*` in `tests/archive/test_late_streams.py`.

**Rejected.** Asking the stores which frames the old process had stored. They may be away, and they cannot say what it had received.

**Cost.** The gap that a restart shows grows by the late stream's lag, by up to 7 s while a stream has not connected, and by about 8 s if batches were on the spool. Those seconds can be replayed. An area with one stream is not affected.

**Limit.** A stream that was over 5 s ahead while no stream agreed with the clock, and that is silent after the restart, is not allowed for.
