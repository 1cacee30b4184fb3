# PC50: a gateway whose outward links lag ran ahead, and called timely estimates late

[One follower with two bounds](../time-follower.md) ended what was left of this bug, in 0.7.0. The rest of this page describes 0.6.0.

**Found by** the model that tested the fix of PC36, which caused it.

**How it showed.** With an outward lag of 4 s, a gateway took its machine's clock, which was 3 or 4 s ahead, over a time that it had known to 10 ms. It sent timely estimates as `late`, and raised `no_records`.
A gateway that started behind a lag of 1 s each way ran 1 s ahead, although its machine was right.

**Cause and fix.** The first form is [PC51](pc51-lag-lets-a-fast-machine-in.md), and has its fix.

**What is left.** A gateway that starts during a lag knows only that the time lies between two bounds, and cannot learn how the round trip is divided. It takes the latest, unless its machine agrees with the earliest.
To believe a machine anywhere within the bounds would let a slow one pass old estimates as current, which is worse. No estimate is wrong, and the time is right again once the lag ends.

**Tests.** `test_pc50_*` in `tests/gateway/test_wrong_clocks.py`. The one in `tests/known/test_time.py` has the case that remains.

**Cost.** As for PC51.
