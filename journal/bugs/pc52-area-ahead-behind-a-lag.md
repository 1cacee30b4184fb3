# PC52: an area on a wrong machine that starts during an outward lag runs ahead

[One follower with two bounds](../time-follower.md) ended what was left of this bug, in 0.7.0. The rest of this page describes 0.6.0.

**Found by** the model that tested the fix of [PC37](pc37-lagging-link-slows-an-area.md), which caused it.

**How it shows.** Ten areas had slow clocks, and started while all that they sent lagged by 1.6 s. They closed each window before its last second of samples. Eight windows with a short circuit in that second were published as estimates, where they should be refused. The figures were those from before the fault.

**Cause.** An area that knows no time, and whose machine's clock is outside the coordinators' bounds, takes the latest bound. That is ahead by the outward lag.

**Tried.** Taking the bound that is nearest to the machine's clock mends this, and brings PC37 back for a slow machine that starts during an inward lag. That hides a swing, which is worse.
The streams' stamps could choose between the bounds. That was not tried, as they are themselves judged by the area's clock.

PC37's fix is kept, since PC37 took only a lag, and this takes a lag, a wrong clock and a start.

**Test.** `test_pc52_*` in `tests/known/test_time.py`, which is expected to fail.
