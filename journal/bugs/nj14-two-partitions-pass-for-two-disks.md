# NJ14: two partitions of one disk passed for two disks

**Found by** a model that read the journal, and then shown by another.

**How it showed.** With three file systems on one disk, `status` said that samples "survive one of its disks".

**Cause.** It compared file systems.

**Fix.** `system/disks.py` follows partitions, volumes, arrays and image files down to the disks. It cannot see through a hardware controller or a virtual machine's disks. The ledger's members still share the cluster's folder, as `up` warns at each start: see [AD58](ad58-one-server-has-one-disk.md).

**Test.** `test_partitions_volumes_and_images_count_as_the_disks_that_they_are_on` in `tests/cluster/test_store_disks.py`.
