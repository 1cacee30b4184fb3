# LG48: once a key had been replaced, the gate still chose a full disk for ever

**Found by** the model that tested the second set of fixes to the ledger.

**How it showed.** CO17's own case, after one `init --rekey`.

**Cause.** The keeper wrote the list of revoked certificates at each start. On a full disk that failed before etcd ran, which did not count as a failed start. On a read-only volume, so did removing the file with etcd's process id.

**Fix.** The list is written only if it has changed, and a failure before etcd runs counts. The process id's file may stay.

**Test.** `test_two_sound_members_start_without_one_whose_disk_is_full[True]` in `tests/ledger/test_recovery.py`.

**Cost.** None.
