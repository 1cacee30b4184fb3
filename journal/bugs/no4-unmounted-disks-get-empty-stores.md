# NO4: unmounted disks got new, empty stores

**Found by** a model that ran the manual's commands on release b56f6088, as separate processes.

**How it showed.** `up --store-disks` started before its disks were mounted. What it acknowledged meanwhile was later hidden under the mounts.

**Cause.** `place_stores` made a store's folder again although the link to it showed that it had existed.

**Fix.** Such a folder is never made again. That store stays down and says why, until its disk is back or the operator makes the folder on a new one. Refusing to start was rejected, since one dead disk would then stop the estimates and alarms.

**Test.** `test_a_disk_that_is_not_mounted_gets_no_empty_store` in `tests/cluster/test_store_disks.py`.
