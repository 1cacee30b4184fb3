# OP4: `ledger status` exited with 0 while a member could not vote

**Found by** the model that tested the operator's tools.

**How it showed.** One member was cut off from the others. `ledger status` exited with 0, and a restart on its word stopped the ledger.

**Cause.** The quorum of any one member was taken for all.

**Fix.** Each member must answer a read that needs a quorum.

**Test.** `test_status_fails_while_one_member_has_no_quorum` in `tests/ledger/test_healing.py`.

**Cost.** None.
