# CL23: old ambient estimates came unmarked after a reconnection

**Found by** the model that tested the clients and connectors.

**How it showed.** After a loss of 100 s, `watch --json` printed ambient estimates of up to 97 s old with no mark.

**Cause.** Only the window series could be late.

**Fix.** `follow` and `watch` give an ambient estimate that is 30 s old as `Late`. On the stream itself `late` keeps its released meaning, so other clients must check the age, as the manual says.

**Test.** `test_a_resumed_follow_gives_nothing_old_as_current` in `tests/gateway/test_current.py`.

**Cost.** A `Late` can now have the series `ambient`.
