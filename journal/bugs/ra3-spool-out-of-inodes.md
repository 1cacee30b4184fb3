# RA3: a spool can use up a disk's inodes

**Found by** the model that checked clients' requests against the promises.

**How it showed.** A small area's spool can use up a disk's inodes. A restart then loses the samples that were only in memory, with no alarm.

**Cause.** Its room is counted only in bytes, and what the last write failed to save is not recorded.

**Fix.** Free inodes count as room. A spool leaves a tenth of them, or 100,000, and drops its oldest batches beyond that, with the usual alarm.
Batches that it fails to write are noted in the name of an empty file, `spool.unsaved-FROM-TO`. The file is made at the start, so renaming it needs no inode and no data block. The next process reports that span as dropped, and does not acknowledge it.

**Test.** `tests/archive/test_spool_files.py`.

**Cost.** One empty file for each area. A disk that is read-only takes no note either, so there only the running area's problem tells of the danger.
