# GW27: a slow clock and a lagging link together let old estimates pass

**Found by** the model that tested the gateway's fixes.

**How it showed.** With its own clock 3 s slow and its link 6 s behind, `watch` gave 11 estimates as current. This was left over from CL2.

**Cause.** A slow round trip has wide bounds. The wrong clock fitted them, and replaced a good measurement.

**Fix.** A known time is only moved into the new bounds. The machine's own clock is used for the first round trip alone.

**Test.** `test_a_slow_round_trip_does_not_undo_a_quick_one` in `tests/gateway/test_current.py`.

**Cost.** None.
