# YR2: one ignored request for CFG-3 leaves a line's MW wrong

**Found by** the model that tested the third fixes to the ledger and the streams.

**How it showed.** A device ignored the first request, reconnected, and would then have given a scale of 5. Its line of 300 MW went on reading 60 MW, even after its area was killed.

**Cause.** A device that had ignored the request was never asked again, and the fix of TC2 handed that on to the next process.

**Fix.** It is asked on each connection, but not waited for. A late answer is used.

**Cost.** Frames that come before such an answer lack its corrections. After an orderly restart, the wait of a second still applies once.

**Test.** `test_tc2_*` in `tests/system/test_locker.py`, and `test_yr2_*` in `test_streams.py`. The second replaces a test that required no further request.
