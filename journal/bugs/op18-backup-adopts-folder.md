# OP18: `backup` adopted a stranger's folder

**Found by** the model that tested the operator's tools.

**How it showed.** Given a folder with an `archive` in it, `backup` wrote among the other files, and changed their modes.

**Cause.** That name was the only sign of a backup that it looked for.

**Fix.** It looks for the format's marker in `archive`.

**Test.** `test_a_folder_is_not_a_backup_because_it_has_an_archive` in `tests/cluster/test_backup_faults.py`.

**Cost.** None.
