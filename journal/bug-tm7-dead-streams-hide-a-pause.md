# TM7: streams that die as a machine is paused let it publish old estimates

**Found by** the second tester of the time and store fixes, a model. It gets past the fix of [TM3](bug-tm3-paused-machine-sends-old-estimates.md). It is open, with rank 2.

**Promise.** A stale estimate is never published in a window's place (P3). [Architecture](../docs/architecture.md#time) says that no estimate is recorded while all but f of the areas' samples are early, which leaves this case out.

**Steps.** Run `up` with ten areas and a ringdown. Silence two streams, and stop both of the server's clocks and its processes for 20 s. After it resumed, the stream sent two new estimates that were 21 s old as `record`.
`latest` and `/healthz` gave 200, and `/v1/swings` said `well`, for over 5 s.

**Cause.** `VotedClock.compare` sees no dispute while more than f areas are timely, however many are early. A dead stream tells the time for 3 s more by the paused clock (`RUNNING_S`), and its last stamp looks timely. So f + 1 dead streams outvote all the others.

**Repeats.** Two runs of two, the second with one dead stream of four. With no dead stream, no old estimate was sent, and `latest` gave 503 after 1.2 s. Release 0.5.0 was not run, but has TM3 whole.

**Test.** `test_tm7_two_dead_streams_do_not_hide_a_pause_that_eight_others_show` in `tests/known/test_time_and_stores_after_fixes.py`.
