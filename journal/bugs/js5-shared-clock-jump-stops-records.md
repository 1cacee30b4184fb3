# JS5: a shared clock that jumps ahead stops the monitor until that time

**Found by** the model that tried the flaws which the journal and the manual admit.

**How it showed.** After 30 s of a shared clock that was a day ahead, the monitor said that it would wait for that day. A restart did not help, and a swing of 80 mHz raised no alarm. A first start with no samples and a clock an hour ahead also left it waiting.

**Cause.** `_has_passed` and `_follow` in `protocol/clock.py` believe a time on which the clocks and the samples agree, and the ledger's windows only go forwards.

**Fix.** It is open. Let a later version replace the record of a window that had not ended, which would end TM4 too.

**Test.** `test_js5_*` in `tests/known/test_records_clocks.py`.
