# LG53: with one machine gone, a keeper's second crash stopped the ledger

**Found by** the model that tested the fourth set of fixes to the ledger.

**How it showed.** A keeper was killed again 0.3 s after it had resumed. The next one waited for an operator. No record was lost.

**Cause.** A keeper that resumed knew no committed index until it saw a leader, and the supervisor's note needs one.

**Fix.** It carries the index over. A keeper that dies before it has started etcd still leaves no note, which stays open under AD51.

**Test.** The second crash in `test_a_keeper_that_crashes_*` in `tests/ledger/test_procedures.py`.

**Cost.** None.
