# TM8: a step ahead while the streams are down blinds a server that is half a second slow

**Found by** the second tester of the time and store fixes, a model. It is what the fix of [TM5](tm5-step-blinds-a-slow-server.md) left.

**Promise.** A wrong step of the clocks is ignored, and `latest` gives 503 only until the next window ([architecture](../../docs/architecture.md#time)).

**Steps.** Run `up` with four areas and a clock that is 0.5 s slow. Silence the streams for 10 s, and step the clock an hour ahead in the eighth second. From 20 to 45 s after the streams had returned, `latest` gave 503 in 23 and 25 of 25 tries.

**Cause.** `VotedClock._note_jump` set the samples' usual lead to zero while there were no samples. Those that returned led by over 0.3 s, so they did not rule a suspend out while the step lasted.

**Fix.** The lead changes only while more than f areas have samples. A coordinator may never have seen the lead, so 7 s after a jump any usable sample rules a suspend out if it is over 30 s behind the machine's clock.

**Tests.** The last two in `tests/protocol/test_clocks.py`.

**Cost.** None is known. With no known lead and a step of under 32 s, early samples cannot be told from late streams after a suspend, so the doubt stays.
