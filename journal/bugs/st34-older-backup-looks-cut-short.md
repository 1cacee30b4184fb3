# ST34: a backup that release 0.5.0 had added to was restored as cut short

**Found by** the model that tested the second set of fixes to the samples, as a lead. The model that worked on it reproduced it in a test.

**How it showed.** After a step back to 0.5.0, a whole `backup` into the same folder made `restore` exit with 1. It also left out the ranges of that run.

**Cause.** Release 0.5.0 leaves the checklist as it is, so the list described an earlier run.

**Fix.** A finished checklist beside records that 0.5.0 wrote shows that case. `restore` and the next `backup` then add the ranges and the counts from the backup's other files to the list, and `restore` warns as for any backup of 0.5.0.

**Test.** The last in `tests/cluster/test_backup_faults.py`.

**Cost.** As with any backup of 0.5.0, damage to its copy of the keys and the configuration is not noticed.
