# IN123: a breaker's status had the file refused

**Found by** a model that tested the fixes of the file readers.

**How it showed.** `CB12 Status` marked no station's samples, yet it was refused for having only 0 and 1. A `Flag` of 0 and 1 after `STAT` was still ignored.

**Cause.** The fix of IN98 pooled all statuses, and judged them by the first one's name.

**Fix.** Statuses are pooled by their heading without the station, and only those that mark a column in use count.

**Test.** `test_in123_*` in `tests/phasor/readers/test_plain_tables.py`.

**Cost.** None is known.
