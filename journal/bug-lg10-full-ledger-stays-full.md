# LG10: a full ledger stays full long after the stores return

**Found by** the model that reviewed the ledger's code.

**How it shows.** A ledger that filled up while the stores were away takes no records for long after they return.

**Cause.** Upkeep seals one segment, and then waits for a compaction of etcd's whole database.

**Open.** A keeper now seals for up to 30 s between two compactions, which shortens the wait. With a sixteenth of the default quota it was over 60 s, and is now 43 s, in one run on a busy machine. The default quota was not measured.

**Test.** `test_lg10_*` in `tests/known/test_ledger.py`, which is expected to fail.
