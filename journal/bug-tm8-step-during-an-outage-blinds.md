# TM8: a step ahead while the streams are down blinds a server that is half a second slow

**Found by** the second tester of the time and store fixes, a model. It is what the fix of [TM5](bug-tm5-step-blinds-a-slow-server.md) left. It is open, with rank 3, as it takes two faults and the monitor says that it is blind.

**Promise.** A wrong step of the clocks is ignored, and `latest` gives 503 only until the next window ([architecture](../docs/architecture.md#time)).

**Steps.** Run `up` with four areas and a clock that is 0.5 s slow. Silence the streams for 10 s, and step the clock an hour ahead in the eighth second. From 20 to 45 s after the streams had returned, `latest` gave 503 in 23 and 25 of 25 tries.

**Cause.** `VotedClock._note_jump` sets the samples' usual lead to zero while there are no samples. Those that return lead by over 0.3 s, so they do not rule a suspend out while the step lasts.

**Repeats.** Two runs of two. With a clock that was right before the step, no answer was 503. Release 0.5.0 was not run, and has no such doubt.

**Test.** `test_tm8_samples_that_return_with_their_usual_lead_rule_a_suspend_out` in `tests/known/test_time_and_stores_after_fixes.py`.
