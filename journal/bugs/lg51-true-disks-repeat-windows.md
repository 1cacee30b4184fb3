# LG51: a return to the true disks after `recover` gave published windows another version 1

**Found by** the model that tested the operator's tools. It was a hole in the fixes of [AD52](ad52-version-used-again-after-restore.md) and LG20.

**How it showed.** The ledger was recovered from an old disk. The true disks were then put back with the coordinators running, as the manual says. The windows that the recovered ledger had published were recorded again, as `missed_deadline` (P1, P2).

**Cause.** A leader looked for lost windows only if the ledger had fewer records than it had written. The true ledger had more records, but an older last window.

**Fix.** The leader also compares the last windows, in `Coordinator._has_gone_back`. It then skips the windows that it knows to have been published, as after any loss.

**Test.** `test_lg51_*` in `tests/protocol/test_after_a_loss.py`. The true ledger is longer or shorter, and has the same leader, another one, an earlier epoch or a later one.

**Cost.** None was seen.
