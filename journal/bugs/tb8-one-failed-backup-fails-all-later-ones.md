# TB8: one failed backup makes all later ones fail

**Found by** the model that tested the operator's tools after the fixes to 0.7.0.

**How it showed.** The stores were down for 10 s of a backup, which exited with 1. Once the skipped samples had expired, each of three later backups exited with 1 and named them, which would hide a new loss. If the first backup is killed instead, the later ones succeed. A daily backup is seldom enough for this.

**Cause.** `ArchiveCopy.update` in `archive/backup.py` saves the checklist of a run that had doubts, with the ranges that it did not copy. Every later run joins those to its own.

**Fix.** A run that had doubts notes only the ranges that it copied. It still fails, and a restore still says that it was cut short.

**Test.** `test_tb8_*` in `tests/cluster/test_backup_in_outages.py`.
