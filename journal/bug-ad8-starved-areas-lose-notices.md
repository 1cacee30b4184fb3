# AD8: the records of starved areas lack their notices

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** On two contended cores, up to 4 records of 36 lacked their notices. With four areas starved for 14 s during a forced swing, 3 windows still had no notice 15 s later.

**Cause.** It is likely that `Area.poll` skips the windows that closed while the area had no processor time, and that nothing looks at them again.

**Open.** No fix has been tried.

**Test.** `test_ad8_*` in `tests/known/test_admitted_up.py`, which is expected to fail.
