# LG15: no first record until half the areas run

**Found by** the model that reviewed the ledger's code.

**How it shows.** A new cluster records nothing until over half of its areas run.

**Cause.** With no last window, `Coordinator._stand_by` moves on at 1.9 s, before its last resort at 2 s.

**Open.** No fix has been tried.

**Test.** `test_lg15_*` in `tests/known/test_coordination.py`, which is expected to fail.
