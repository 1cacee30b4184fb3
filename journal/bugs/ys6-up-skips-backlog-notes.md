# YS6: the fix of JS32 never ran under `up`

**Found by** the model that tested the fixes to the samples.

**How it showed.** After `up --streams` on a folder of 0.6.0 with an acknowledged backlog, the store had no note of that backlog.

**Cause.** A store made the notes only under settings with no version, and `up` gives them one before any store starts.

**Fix.** Before `up` replaces such settings, it leaves an empty file in the folder of each store, which then makes the notes.

**Test.** `test_ys6_*` in `tests/archive/store/test_dating.py`. The live case was not run again.
