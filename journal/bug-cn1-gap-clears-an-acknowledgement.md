# CN1: a gap renames a growing swing, and clears its acknowledgement

**Found by** the model that tried the console as an operator would.

**How it shows.** In `unstable`, a gap of 10 s renames an acknowledged "Growing oscillation" as "Sustained". It then escalates, and must be acknowledged again. The damping is −1% throughout.

**Cause.** Windows with a gap give `sustained`, and `_is_new_danger` in `alarms/judge.py` takes the return to `growing` as new.

**Open.** No fix has been tried.

**Test.** `test_cn1_*` in `tests/known/test_console_events.py`, which is expected to fail.
