# LG16: a wait of 2 s or more silences a late area

**Found by** the model that reviewed the ledger's code.

**How it shows.** With `sample_wait_s` of 2 s or more, an area whose stream is that late falls silent.

**Cause.** `Area.poll` moves to the next window before the wait for this one has run out, and the setting has no limit.

**Open.** No fix has been tried.

**Test.** `test_lg16_*` in `tests/known/test_coordination.py`, which is expected to fail.
