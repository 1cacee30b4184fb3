# ST28: after a stop, the stores took a backlog of any age

**Found by** the model that fixed ST24, by reading the code. The fix of ST2 caused it.

**How it showed.** For a day after a stop, the stores took every sample since its start, whatever `backlog_s` said. Those came on top of the 25.25 h that a disk is sized for.

**Fix.** Once both the clock and the samples of more than f areas have reached a time, `backlog_s` counts from it.

**Test.** `test_once_new_samples_confirm_the_time_a_backlog_is_no_longer_than_usual` in `tests/archive/test_stops.py`.

**Cost.** Such samples are dropped, as the manual says and as release 0.5.0 did.
