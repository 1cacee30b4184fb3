# LG10: a full ledger stays full long after the stores return

**Found by** the model that reviewed the ledger's code.

**How it showed.** A ledger that filled up while the stores were away takes no records for long after they return.

**Cause.** Upkeep seals one segment, and then waits for a compaction of etcd's whole database.

**Fix.** etcd frees nothing until it has compacted its whole database, so no order of the steps can be quick. Its own quota is now a quarter above `quota_mib`. The leading keeper stops the writes at `quota_mib`, and only while sealing fails.
It lets them go on as soon as one segment is sealed, and the reserve holds the new records until the first compaction.

**Tried first.** Sealing for 30 s between two compactions shortened the wait to 43 s at a sixteenth of the default quota. That stays, as it empties the ledger sooner.

**Why it then failed on a busy machine.** The failure in CI left no trace, and ten runs, most under load, all passed. But the traces and the code showed three ways to lose the 10 s, and each is now closed.

- A round of upkeep that began before the ledger was full did not notice that later. After its first segment it tried to write the catalogue, which cost 5 s in two runs. It now asks again after each segment.
- A compaction that began before the ledger was full held up sealing until it ended. One segment is now sealed beside it.
- Sealing is seen to fail only after 20 s, in which a fast writer can use up the reserve. Writes now also stop once they have gone a sixteenth of the quota beyond it, or beyond where they last resumed.

**Test.** `test_a_full_ledger_takes_records_as_soon_as_one_segment_is_sealed` in `tests/ledger/test_sealing.py`, and `tests/ledger/test_full_quota.py`. That file has a case for a step that never ends, of either kind, and the first test of this bug, with its limit of 10 s.
In six runs on three overloaded cores, writes were allowed again within 2 s of the stores' start.

**Cost.** etcd's database may be a quarter larger than `quota_mib`. A writer that uses up the reserve after the stores have returned waits for the first compaction. Each keeper asks its etcd for its status once more each second.
