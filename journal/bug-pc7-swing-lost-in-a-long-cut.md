# PC7: swings during a cut of over 57 s reach no record

**Found by** the model that checked clients' requests against every promise.

**How it shows.** The swings of an area that is cut off for over 57 s reach no record, which may say `quiet`.

**Cause.** `protocol/heard.py` and `protocol/revisions.py` forget a window after `REVISABLE_S`, although the area still has its reports.

**Open.** No fix has been tried.

**Test.** `test_pc7_*` in `tests/known/test_coordination.py`, which is expected to fail.
