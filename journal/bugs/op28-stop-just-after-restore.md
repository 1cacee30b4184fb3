# OP28: a stop in the first moments after a restore left the ledger waiting

**Found by** the model that tested the operator's tools.

**How it showed.** The machines stopped after the restored member had started, and before another had joined it. The keepers then said that too few disks hold the ledger.

**Cause.** The mark that lets a restored disk start alone was removed at its first start.

**Fix.** That mark now gives way to another, `etcd/alone`, which stays until a second member votes. `ledger recover` sets it too. The first mark cannot simply stay, because `restore` may overwrite a disk that has it.

**Test.** `test_a_stop_just_after_a_restore_needs_no_operator` in `tests/ledger/test_rejoin.py`.

**Cost.** One more file in a member's folder, for a few seconds.
