# LG10: a full ledger stays full long after the stores return

**Found by** the model that reviewed the ledger's code.

**How it showed.** A ledger that filled up while the stores were away takes no records for long after they return.

**Cause.** Upkeep seals one segment, and then waits for a compaction of etcd's whole database.

**Fix.** etcd frees nothing until it has compacted its whole database, so no order of the steps can be quick. Its own quota is now a quarter above `quota_mib`. The leading keeper stops the writes at `quota_mib`, and only while sealing fails.
It lets them go on as soon as one segment is sealed, and the reserve holds the new records until the first compaction.

**Tried first.** Sealing for 30 s between two compactions shortened the wait to 43 s at a sixteenth of the default quota. That stays, as it empties the ledger sooner.

**Test.** `test_a_full_ledger_takes_records_as_soon_as_one_segment_is_sealed` in `tests/ledger/test_sealing.py`. No compaction or defragmentation is allowed in it. `tests/known/test_large_quota.py` allows 10 s at a quota of 128 MiB.

**Cost.** etcd's database may be a quarter larger than `quota_mib`. A writer that uses up the reserve before the first compaction waits as before.

**Still open.** The first test of this bug, with a quota of 128 MiB and a limit of 10 s, passes on idle cores. It failed in a run of CI on a busy machine, and the cause was not traced. A writer that uses up the reserve is the likely one. The test keeps its limit in `tests/known/test_large_quota.py`, and is expected to fail at times.
