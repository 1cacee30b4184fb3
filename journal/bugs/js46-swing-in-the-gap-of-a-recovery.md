# JS46: a swing in the gap of a recovery seemed to get no event or hold

**Found by** the model that tested the operator's tools, from an earlier lead. **It is no bug: the script looked too soon.**

**How it showed.** Two ledger disks were lost, a swing of 80 mHz lasted for 30 s, and `ledger recover` followed 35 s later. About 45 s after that, no record had a notice of it, `/v1/events` was empty, and no store had a hold.

**Cause.** The gap's windows have no record, so the swing goes into `earlier_swings`, which the script did not read. An event takes such an entry only once its windows are settled, 90 s after the last. The script stopped about 10 s before that.

**Measured,** on the same live case with no change to the product. In both of two runs, the first new records listed the swing for all four areas. The run that waited longer had the event 127 s after the swing began, and then a hold on all three stores. 0.7.0 was not run with the longer wait.

**Test.** `test_js46_*` in `tests/protocol/test_owed.py`, which passes with no fix.
