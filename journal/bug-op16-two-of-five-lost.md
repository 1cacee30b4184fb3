# OP16: no command restarts three members of five

**Found by** the model that tested the operator's tools.

**How it shows.** With two of five ledger machines gone, no command restarts the other three.

**Cause.** An order names one lost member, and `ledger lost` needs all the others to answer.

**Open.** No fix has been tried.

**Test.** `test_op16_*` in `tests/known/test_machines.py`, which is expected to fail.
