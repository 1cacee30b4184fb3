# OP9: `backup` with an older bundle left new areas out

**Found by** the model that tested the operator's tools.

**How it showed.** After an area was added, a backup with the earlier operator's bundle exited with 0, and the restore had none of that area's samples.

**Cause.** `backup` and `restore` took the areas from their own configuration.

**Fix.** `backup` asks the stores for their areas, and for any others of which they have samples. `restore` places every area that the backup has.

**Test.** `test_a_backup_has_the_areas_that_its_own_bundle_or_the_cluster_lacks` in `tests/cluster/test_backup_faults.py`.

**Cost.** `Describe` and its answer have new last fields. Stores of 0.5.0 name no areas, so with only those the bundle still decides.
