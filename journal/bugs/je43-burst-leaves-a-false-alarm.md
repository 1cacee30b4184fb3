# JE43: a burst in a healthy ringdown leaves a false alarm up

**Found by** the model that tested the answers of release 0.7.0.

**How it showed.** On 2 of 20 grids whose modes all had 5.8% or more, an alarm of low damping was still up two minutes after a plant's burst.

**Cause.** The burst gives [CO14](co14-second-disturbance-gives-wrong-modes.md)'s low reading. The alarm then waits for three better ones, which a calm grid never gives.

**Fixed in part.** [A reading that sinks is withheld](../shared-errors.md#withholding-the-figure-and-keeping-the-alarm), so its alarm ends with the swing, [unless a poor reading is also published](xk1-true-alarm-clears-after-a-fall.md). Both first cases pass, although each still has a passing alert.
Of 60 new grids, three still had an alarm after two minutes, with readings of 4.5 to 5.3%, so the bug is open. [A wider interval](../shared-errors.md#earlier-windows-as-the-rival) left both alarms up, since a large swing is judged nearer its figure than its interval's top.

**Test.** `test_je43_*` in `tests/known/test_damping.py` has the second case with its sensors grouped otherwise, and is still expected to fail. The first case is `test_a_burst_leaves_no_alarm_…` in `tests/estimator/test_alarms_of_recordings.py`.
