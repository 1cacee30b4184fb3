# CO9: samples that were acknowledged after a long stop were deleted at the next restart

**Found by** the tester of the core, a model. The fix of [ST2](st2-clock-ahead-deletes-samples.md) caused it.

**How it showed.** A server was off for two days. After its start, spooled samples were acknowledged. One ordinary restart later they were gone.

**Cause.** A store does not count a stop until it has run for a retention, so it takes samples from before the stop. Only its memory held that lag.

**Fix.** A stop of over 5 minutes is kept in a file's name, `stopped.FROM-TO`. Later starts leave it uncounted too, until the samples have gone on for a retention (`StoreDisk._resume`).

**Test.** `test_samples_that_are_acknowledged_after_a_long_stop_outlive_the_next_restart` in `tests/archive/store/test_wrong_clocks.py`.

**Rejected.** Refusing old batches. The store cannot tell them from new ones under a clock that is ahead, and the area would drop those.

**Cost.** One more empty file, which 0.5.0 ignores. The retention of such samples counts from the stores' start, so one that comes hours after that start has that much less.
