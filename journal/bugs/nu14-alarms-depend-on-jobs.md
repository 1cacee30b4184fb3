# NU14: a study's alarms depended on `--jobs`

**Found by** a model that studied made-up archives. After a gap, `blind` ended as `lapsed` with one job, and as `cleared` 4 s later with three.

**Cause.** An alarm about the monitor counted windows from before its trouble towards lapsing, so its end depended on how much the judge had read.

**Fix.** Only the windows since the trouble last showed count.

**Test.** `test_nu14_*` in `tests/alarms/test_lapsing.py`.
