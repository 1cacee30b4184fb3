# TM23: clocks that had long been early let a paused machine publish old estimates

**Found by** the model that tested the second set of fixes to time, as a lead. The model that fixed it reproduced it in simulated time.

**How it showed.** More than f areas had stamps that were 20 s early. The server was then paused for 20 s, and some streams died meanwhile.
After it resumed, it recorded estimates from before the pause, as in [TM7](tm7-dead-streams-hide-a-pause.md).

**Cause.** That fix disputes the time for 7 s after more than f areas have become early. With so many early for good, those 7 s had long passed, and never began again.

**Fix.** They begin again whenever the early areas are more than f above the fewest that there have been since. Liars alone cannot bring that about.

**Tests.** `test_streams_that_died_in_a_pause_do_not_hide_it`, with early clocks, and the test after it in `tests/protocol/test_clocks.py`.

**Cost.** Where the early areas outnumber those whose streams run on time, each further jump of more than f makes the monitor blind for 7 s.
