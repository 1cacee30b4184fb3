# NO5: after a restore, the advice of `up` replaced newer samples

**Found by** a model that ran the manual's commands on release b56f6088, as separate processes.

**How it showed.** The system disk was lost, and the stores' disks survived. After `restore`, `up` said to move the restored folders to where the newer samples were.

**Cause.** `restore` knew nothing of the disks, and `place_stores` did not look at the target.

**Fix.** `restore` takes `--store-disks`. If it was left out, `up` adds the restored samples to those on the disks. A backup does not remember the disks, or a test of it on the same machine would write into the real stores.

**Test.** `test_restored_samples_are_added_to_those_on_the_disks` in `tests/cluster/test_store_disks.py`.
