# OP32: `restore` succeeded and left a folder that could not run

**Found by** the second tester of the operator's tools, a model.

**How it showed.** It left out a token's file whose name starts with a dot. A second run from a sound backup kept a damaged key from the first.

**Cause.** It skipped hidden files, and copied the setup only into a folder with no `cluster.json`.

**Fix.** It copies every file that the checklist names. It lists the damaged ones in `restored-damaged`, and a later run copies those again.

**Test.** `test_a_restore_gives_hidden_files_and_replaces_what_it_took_damaged` in `tests/cluster/test_backup_faults.py`.

**Cost.** A file of that list that the operator has mended by hand is replaced by the next `restore`.
