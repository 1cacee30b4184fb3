# FC3: a gateway that starts alone tells its streams its own machine's time

**Found by** the promise rig's rule `wrong-time`, in [the check of 0.7.0](../check-of-0.7.0.md) and the checks before it. It is what remains of [GW5](gw5-gateway-clock-unproven.md).

**How it shows.** A gateway started with its clock 40 s behind, while only its clients could reach it. Until the cut ended, `: time` was 40 s off. `overdue` goes by the same clock, so it names the wrong windows, and the true ones get no word (P3). In one run, 19 clients so waited up to about 0.4 s too long, just after the cut.

**What holds.** Nothing is served as current. Each stream gets `overdue` at once, with the reason `time_in_doubt`. C37.118 frames have the time quality `0xF`, and no valid point.

**No fix is possible.** Take these two runs, in which the gateway's machine boots while only clients can reach it.

1. It was off for 60 s, and its clock is right.
2. It was off for 100 s, and its clock is now 40 s behind.

Its disk, its clocks and the requests are the same in both. Each run needs the time, and an `overdue` for each window within 4 s of its end, and those differ by 40 s.

**Fixed: it says less.** It sends no `: time` until it has learnt the time, and every `overdue` meanwhile has `time_in_doubt`, where only the first did.
`follow` takes a stream's first `: time` for the answer to its request, and one that came a minute later would put its time up to a minute ahead. So the gateway closes those streams once it knows the time.

**Weighed, and not built: an `overdue` that names no window.** That is never false, but no window then gets its word in either run, and a client that reads `window`, as the manual says it may, would fail.

**Test.** `test_one_that_does_not_know_the_time_*` in `tests/gateway/test_wrong_clocks.py`, and for what is left `tests/known/test_lone_gateway.py`.
