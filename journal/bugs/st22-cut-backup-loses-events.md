# ST22: `restore` left out the held events that a cut-short backup had whole

**Found by** the model that tested the fixes of samples and backups. The backup's new checklist caused it.

**How it showed.** A first `backup` was killed after it had copied an event of two days before. `restore` said that the backup was cut short, and did not restore the event.

**Cause.** `restore` took the holds only from the checklist, which is written last. Without its hold, the event counted as expired.

**Fix.** The holds are those of the checklist and of the file `holds`, which `backup` writes before it copies any samples.

**Test.** `test_the_events_that_a_backup_copied_before_it_was_cut_short_are_restored` in `tests/cluster/test_backup_faults.py`.

**Cost.** None.
