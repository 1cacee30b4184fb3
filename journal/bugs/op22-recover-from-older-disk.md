# OP22: the manual's rule chose a disk that was older than the backup

**Found by** the model that tested the operator's tools.

**How it showed.** One stale disk had survived beside a restored one. It had the higher index in `ledger status`, so `ledger recover` was run on it, and windows that the backup held were recorded again as refusals.

**Cause.** Raft's index cannot be compared between two etcd clusters, and nothing else was shown.

**Fix.** A waiting keeper reports how many records its disk is known to hold, and `ledger status` shows that. `ledger recover` refuses a disk that holds fewer than another.

**Test.** `test_a_survivor_that_is_older_than_the_backup_cannot_be_chosen` in `tests/ledger/test_rejoin.py`.

**Cost.** `ledger status` has one more column. A keeper reads its log once more at the gate.
