# PC36: a gateway whose inward links lagged sent old estimates as current

[One follower with two bounds](../time-follower.md) ended what was left of this bug, in 0.7.0. The rest of this page describes 0.6.0.

**Found by** a model that tested the core, with a fault that delays one direction of a link.

**How it showed.** A proxy held up what the coordinators and the ledger sent to a gateway by 4.2 s. Its time fell 4.2 s behind, and it sent 37 estimates that were over 4 s old as `record`. With a lag of 5 s,
`overdue` came up to 8.6 s after the window's end. With the fix, its time stayed within 0.01 s, no such estimate was a `record`, and `overdue` came within 3.6 s.

**Cause.** That of [PC37](pc37-lagging-link-slows-an-area.md). The gateway kept the highest of the times that it had been told in the last 4 s.

**Fix.** It answers each status with its monotonic clock, and the next status says how late its time can be. `RoundTrips` does the rest, as for an area. The first status on a link has no such bound, so it
gives no time, and the coordinator sends another as soon as it is answered. A gateway that has no time yet takes the latest possible, as `watch` does ([GW36](gw36-link-lags-from-the-start.md)), unless its machine's clock is within 0.3 s of the told time.

**Tests.** `test_pc36_*` in `tests/gateway/test_wrong_clocks.py`.

**Cost.** Two small messages a second to each coordinator, and one round trip more before a gateway has the time. One that starts while its links lag both ways is ahead by the outward lag until that ends, so it says `overdue` early.
That is [PC50](pc50-gateway-ahead-behind-a-lag.md).

**What is left.** A gateway that starts during an inward lag, with a machine that is slow by that same lag, believes its machine. A right clock with an outward lag looks the same. `test_pc36_*` in `tests/gateway/test_wrong_clocks.py` shows it. Coordinators of 0.5.0 give no bound, and are sent nothing.
