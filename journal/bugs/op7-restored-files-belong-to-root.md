# OP7: after the manual's `restore`, no machine started

**Found by** the model that tested the operator's tools, and as SS13 by the model that ran the stress test.

**How it showed.** Run as root, `restore` left files that the service's user could not open.

**Cause.** It wrote as whoever called it.

**Fix.** Root gives what it wrote to the owner of `--dir`, also after a failure. It follows a symbolic link only to what is already that owner's. Becoming that user was considered, but a backup that root has copied is readable only by root.

**Test.** `test_what_root_restores_belongs_to_the_owner_of_the_folder` in `tests/cluster/test_backup_faults.py`, which needs root.

**Cost.** None. If `restore` is killed, the next run mends the owners.
