# CL41: a second change was stored with the wrong scale if the bit fell on the first change's timer

**Fixed in 0.7.0** by [storing first and ruling later](../store-first.md), whose tests are in `tests/archive/test_doubts.py`. What follows describes 0.6.0.

**Found by** the tester of the sample archive, a model. It was a hole in the fix of [CL6](cl6-second-change-is-missed.md).

**How it showed.** A `udp-listen` station's bit rose with a change, its scale doubled 29 s later, and the bit fell a minute after its rise. The 31 s after the second change were stored and acknowledged at half their voltage.

**Cause.** A bit that fell within a minute was always taken for one that had announced the change in advance, and the change was dated to the fall.

**Fix.** The area notes which stations' configurations have changed since their bits rose, even if only in the count. For those, a fall dates nothing, and the unconfirmed frames are quarantined. In the tester's live cases, no frame now has a wrong scale.

An area that started after the first change cannot note it. So every station counts as changed until the area has seen its bit down, which needs nothing from its disk. In a live trial, 11 s were stored with the wrong scale before, and none now.
A count that has risen by two also keeps the fall from dating anything, which covers two changes with no configuration between them.

**Still open, and no fix is possible.** If the area sees the bit rise, and every configuration is the same until it falls, even in its count, a change is dated to the fall. A device that changed some seconds earlier sends the same bytes
as one that announced its change in advance, as the standard describes, while its voltage truly stepped. Quarantining both would cost every announced change up to a minute of its whole stream.

**Test.** `test_cl41_*` in `tests/archive/test_second_changes.py`. The one in `tests/known/test_streams.py` shows what is left.

**Cost.** A device that announces a change in advance, and alters its count or anything else under that bit before the change, has the frames since its last confirmation quarantined. So has one whose announcement began before the area started.
