# LG45: a full volume and one old disk replace acknowledged records

**Found by** the model that tested the second set of fixes to the ledger. The fix of CO17 caused it, and it was in no release. Other reasons for a failed start, such as a read-only volume, did the same in 0.5.0.

**How it showed.** One member lagged, one came back on an older copy, and the only disk with every record had a full XFS volume. The first two started without it, and eight windows got another version 1.

**Cause.** After three failed starts a keeper hid its log, whatever the reason. A sound disk then used up the one bad disk that the gate's proof allows.

**Fix.** A keeper hides its log only if the copy is at fault: the volume could be written at each failure, and an etcd on an empty folder beside it does start. Otherwise the log still ranks,
and the others start without it only if one of theirs is as advanced. [The proof](../start-gate.md#disks-that-etcd-cannot-start-on) has the rule.

**Not taken.** Comparing with what the full disk's log shows as committed would wait less often. But that mark trails the acknowledgements, so the newest record could still be lost.

**Test.** `test_a_sound_copy_that_cannot_start_is_not_passed_over_for_an_old_one` in `tests/ledger/test_recovery.py`, and `test_a_sound_log_that_cannot_start_*` in `test_gate.py`. On a whole cluster, neither a full XFS volume nor a read-only folder beside an old disk altered a record (one run each).

**Cost.** If the full disk has the most advanced log, the others must first fetch its last entries ([CO17](co17-full-disk-is-always-chosen.md)).
A disk that etcd refuses takes one more start of etcd before it reports.
