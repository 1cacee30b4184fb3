# ST6: `restore` altered the backup, and reported success after losing samples

**Found by** the model that reviewed the storage code.

**How it showed.** One flipped bit in an index made the first `restore` delete it, and the second exit with 0 without ten minutes of every area. It also exited with 0 on damaged holds, missing files and a backup that was cut short.

**Cause.** The backup was opened as a store's folder, which discards whatever is damaged. Nothing said what a backup should contain.

**Fix.** `archive/saved.py` only reads. It finds batches by the log's separators and by a temporary copy of the index, so either is enough. What it finds is compared with the checklist ([ST5](st5-backup-succeeds-incomplete.md)), which also repeats the ranges and holds. For a backup of 0.5.0, the indexes and ranges stand in for it. `restore` restores what it can, names the rest, and exits with 1.

It can be repeated: a ledger member's disk that only `restore` wrote is made again, and the configuration is copied last. The stores are filled before the ledger, so an interrupted restore starts no ledger.

**Test.** `test_a_damaged_backup_gives_all_that_it_can_and_is_left_as_it_was` in `tests/cluster/test_backup_faults.py` tries 15 kinds of damage, and restores each twice.

**Cost.** A backup of 0.5.0 cannot show that it was cut short, or that both files of a slot without ranges are gone. `restore` warns of that.
