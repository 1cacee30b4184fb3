# ST24: after a long stop, one more restart keeps up to two days of samples

**Found by** the second tester of the time and store fixes, a model. It is what the fix of [ST21](bug-st21-nightly-stops-keep-samples.md) left. It is open, with rank 2.

**Promise.** Samples stay for up to 25.25 h, not counting stops ([archive](../docs/archive.md#disk)). Disks are sized for that, and a full store refuses new samples. No disk was filled in this test.

**Steps.** Stop `up` for 60 h, run it for 22 h, restart it at once, and let it run. The hours were skipped by shifting only its own processes' clocks. The first samples after the stop still replayed when they were 27 and 45 h old, and were gone at 48 h.

**Cause.** `StoreDisk._resumed_s` sums the running time since a stop only at a start. A stop that has not yet served its retention goes to `StoreClock.sampled`, which waits a whole retention from this start, and not the 2 h that were left.

**Repeats.** Two runs of two. Without the restart, they were gone at 27 h. In release 0.5.0 they were gone at 27 h with it.

**Test.** `test_st24_a_restart_after_a_long_stop_does_not_put_off_expiry` in `tests/known/test_time_and_stores_after_fixes.py`.
