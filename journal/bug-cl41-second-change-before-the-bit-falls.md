# CL41: a second change was stored with the wrong scale if the bit fell on the first change's timer

**Found by** the tester of the sample archive, a model. It was a hole in the fix of [CL6](bug-cl6-second-change-is-missed.md).

**How it showed.** A `udp-listen` station's bit rose with a change, its scale doubled 29 s later, and the bit fell a minute after its rise. The 31 s after the second change were stored and acknowledged at half their voltage.

**Cause.** A bit that fell within a minute was always taken for one that had announced the change in advance, and the change was dated to the fall.

**Fix.** The area notes which stations' configurations have changed since their bits rose, even if only in the count. For those, a fall dates nothing, and the unconfirmed frames are quarantined. In the tester's live cases, no frame now has a wrong scale.

**Still open.** An area that started after the first change, or got no configuration between the two, cannot note it. It takes the fall for the time of the change.
After such a start, the bytes are those of a device that announces one change in advance, whose frames must be stored. Keeping the last configuration on the area's disk would tell them apart after most restarts, and was not built.

**Test.** `test_cl41_*` in `tests/archive/test_second_changes.py`. The one marked `xfail` shows what is left.

**Cost.** A device that announces a change in advance, and alters its count or anything else under that bit before the change, has the frames since its last confirmation quarantined.
