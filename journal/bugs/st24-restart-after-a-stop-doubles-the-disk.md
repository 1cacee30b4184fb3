# ST24: after a long stop, one more restart keeps up to two days of samples

**Found by** the second tester of the time and store fixes, a model. It is what the fix of [ST21](st21-nightly-stops-keep-samples.md) left.

**Promise.** Samples stay for up to 25.25 h, not counting stops ([archive](../../docs/samples.md#disk-space)). Disks are sized for that, and a full store refuses new samples. No disk was filled in this test.

**Steps.** Stop `up` for 60 h, run it for 22 h, restart it at once, and let it run. The hours were skipped by shifting only its own processes' clocks. The first samples after the stop still replayed when they were 27 and 45 h old, and were gone at 48 h.

**Cause.** `StoreDisk._resumed_s` sums the running time since a stop only at a start. A stop that has not yet served its retention goes to `StoreClock.sampled`, which waits a whole retention from this start, and not the 2 h that were left.

**Repeats.** Two runs of two. Without the restart, they were gone at 27 h. In release 0.5.0 they were gone at 27 h with it.

**Fix.** The clock is given each stop that does not count yet, with the running time that it has left (`StoreClock.resume`, `archive/store/stops.py`). A stop now waits for the retention and the backlog, which also gives a sample that is acknowledged up to an hour after the start its whole 24 h. That was a cost of [CO9](co9-late-samples-expire-at-restart.md).

**The bound.** Release 0.5.0 kept samples for 25.25 h by the calendar. A store now keeps 25.25 h *of samples*, which needs the same disk. On one server whose sensors follow its clock, the calendar's bound cannot be had together with P5. "It was stopped for 60 h" and "it started with its clock 60 h ahead" give every process the same clock, files and frames, until someone puts the clock right. A store that deletes in the first case deletes in the second, which was [ST2](st2-clock-ahead-deletes-samples.md).

Where several machines have clocks of their own, or the sensors have GPS, the bound could be kept, and giving it up there is a choice. Machines often share a time server, and a store cannot know whether they or the sensors do. A mistake would delete samples that cannot be replaced, and the only gain is an earlier deletion. Those stores would also have to refuse what was spooled before the stop. Where samples must be gone by a date, a stop delays that.

**Test.** `tests/archive/test_stops.py`.

**Cost.** Samples from before a stop stay for up to an hour longer. If the areas run while all the stores are stopped, up to `backlog_s` of their samples come on top of the 25.25 h for a day.
