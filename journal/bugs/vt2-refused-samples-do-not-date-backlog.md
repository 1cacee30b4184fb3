# VT2: refused samples do not date a backlog

**Found by** the model that tested the fixes to the stores.

**How it showed.** The stores were off for 2.5 hours, and came back with the time at which they had stopped. They took the oldest of the backlog before their clocks were put right. With a retention of 3 hours, it was deleted 2 hours after its acknowledgement. Unlike in JS40, the areas had new samples all along.

**Cause.** The stores refuse the new samples as `out_of_time`, so those never correct `StoreClock.now_s`. The oldest samples look timely and get no note, and the rest of the backlog ages them.

**Fix.** The stores' clocks are no longer the only witness of when a batch is acknowledged. Each `Put` carries the area's wall clock, and a store also notes the newest sample that each area offers, even if it refuses that.
An acknowledgement is dated by the latest of the stores' clocks, the time that more than f areas show, and the area's own word. So a liar can keep only its own samples longer, within its share.
Stores also take new samples up to the time that more than f areas' clocks show. Expiry still counts samples only up to the stores' own clocks, so the areas cannot hurry it.

**Considered.** Dating past acknowledgements again when a clock jumps ahead would not outlast the restart that often puts a clock right. The refused samples alone do not cover [JS40](js40-backlog-ages-itself.md).

**Test.** `test_vt2_*` in `tests/archive/store/test_dating.py` and, through the real messages, in `test_expiry.py`. The last test of the former has a lying pair.

**Cost.** Nine bytes in each `Put`, which a store of 0.7.0 ignores. An area of 0.7.0 counts only by its samples.
