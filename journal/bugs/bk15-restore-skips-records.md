# BK15: a restore skips records that were sealed since

**Found by** the model that tested backup and restore.

**How it showed.** If only the stores are lost and restored, records that the backup has, but that were sealed after it, are not put back.

**Cause.** The backup has them unsealed, and gives those only to a member's disk.

**Fix.** A restore cuts the backup's unsealed records into segments by the keepers' own rule, and gives them to the stores. A segment's name has the hash of its last record, so a ledger with another history never asks for it.

**What it cannot do.** The ledger's segment in which the backup ends also had later records, which are lost. Its records from before the backup, up to 511, cannot be linked to the chain any more, so the surviving ledger names them as lost.
The same goes for segments that were cut at other places, after a change of `quota_mib`. A restore into a new folder gives all of them.

**Test.** `tests/cluster/test_restored_stores.py`.

**Cost.** Restored stores have those segments a little before the ledger would have sealed them.
