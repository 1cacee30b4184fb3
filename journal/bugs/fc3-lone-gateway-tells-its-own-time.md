# FC3: a gateway that starts alone tells its streams its own machine's time

**Found by** the promise rig's rule `wrong-time`, in [the check of 0.7.0](../check-of-0.7.0.md) and the checks before it. It is what remains of [GW5](gw5-gateway-clock-unproven.md).

**How it shows.** A gateway started with its clock 40 s behind, while only its clients could reach it. Until the cut ended, `: time` was 40 s off. `overdue` goes by the same clock, so it names the wrong windows, and the true ones get no word (P3). In one run, 19 clients so waited up to about 0.4 s too long, just after the cut.

**What holds.** Nothing is served as current. Each stream gets `overdue` at once, with the reason `time_in_doubt`. C37.118 frames have the time quality `0xF`, and no valid point.

**No fix was built.** Such a gateway has no other source of the time. It could leave out `: time` and `overdue`, but its clients would then be told nothing, even when its clock is right.

**Test.** `tests/known/test_lone_gateway.py`.
