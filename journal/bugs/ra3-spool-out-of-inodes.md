# RA3: a spool can use up a disk's inodes

**Found by** the model that checked clients' requests against the promises.

**How it showed.** A small area's spool can use up a disk's inodes. A restart then loses the samples that were only in memory, with no alarm.

**Cause.** Its room is counted only in bytes, and what the last write failed to save is not recorded.

**Fix.** It is open. Count free inodes as room too, and record that gap.

**Test.** `test_ra3_*` in `tests/known/test_samples.py` is expected to fail.
