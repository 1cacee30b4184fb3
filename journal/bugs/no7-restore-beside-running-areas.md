# NO7: a restore beside running areas left false acknowledgements

**Found by** a model that ran the manual's commands on release b56f6088, as separate processes.

**How it showed.** The areas ran on through a restore. `acknowledged` then listed samples that no store had, and every later backup failed.

**Cause.** An area repeats its last 40 batches' ranges to each store that links up.

**Fix.** A restored store believes an area's range from before the restore only where that area has sent it a batch since (`archive/store/restored.py`). Refusing to restore would not do, as the areas may run on other machines. If every store restarts between such a batch and its range, those seconds replay but are not listed.

**Test.** `test_an_area_that_runs_through_a_restore_claims_only_what_the_stores_have` in `tests/cluster/test_backup.py`.
