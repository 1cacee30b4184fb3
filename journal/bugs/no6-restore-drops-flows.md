# NO6: `restore` dropped a damaged file of flows with no word

**Found by** a model that ran the manual's commands on release b56f6088, as separate processes.

**How it showed.** One bit was changed in a backup's file of flows. `restore` exited with 0, and the flows were gone.

**Cause.** It skipped any sealed file that failed its checksum, and nothing listed those that the backup should have.

**Fix.** The checklist lists the sealed files, and both commands name each that is lacking. The notes of backlogs had the same flaw: a damaged file counted as empty, so a restore left those samples out. The checklist now repeats them.

**Test.** `test_a_restore_gives_all_that_is_sound_and_names_the_rest` in `tests/cluster/test_damaged_backups.py`.
