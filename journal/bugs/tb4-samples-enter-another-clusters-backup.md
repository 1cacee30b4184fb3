# TB4: with no ledger, samples enter another cluster's backup

**Found by** the model that tested the operator's tools after the fixes to 0.7.0.

**How it showed.** A cluster whose ledger had no quorum was backed up to another cluster's folder by mistake. That cluster was later restored, with exit status 0. It listed the stranger's span as acknowledged, and replayed its 611 frames. With a ledger, the folder is refused.

**Cause.** Only `copy_ledger` checks whose backup a folder is. `back_up` in `cluster/backup.py` calls `_copy_only_samples` when that cannot run.

**Fix.** The checklist notes the digest of the cluster's authority. With no ledger, samples go only into a new folder or one with the same authority. A folder that has only samples is refused to any other cluster.

**Cost.** A backup that 0.7.0 last added to names no authority, so it takes samples only with a ledger. A new folder takes them at once.

**Test.** `test_tb4_*` in `tests/cluster/test_backup_in_outages.py`.
