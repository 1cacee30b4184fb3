# LG10: a full ledger stays full long after the stores return

**Found by** the model that reviewed the ledger's code.

**How it shows.** A ledger that filled up while the stores were away takes no records for long after they return.

**Cause.** Upkeep seals one segment, and then waits for a compaction of etcd's whole database.

**Open.** No fix has been tried.

**Test.** `test_lg10_*` in `tests/known/test_ledger.py`, which is expected to fail.
