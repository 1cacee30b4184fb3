# VT2: refused samples do not date a backlog

**Found by** the model that tested the fixes to the stores.

**How it showed.** The stores were off for 2.5 hours, and came back with the time at which they had stopped. They took the oldest of the backlog before their clocks were put right. With a retention of 3 hours, it was deleted 2 hours after its acknowledgement. Unlike in JS40, the areas had new samples all along.

**Cause.** The stores refuse the new samples as `out_of_time`, so those never correct `StoreClock.now_s`. The oldest samples look timely and get no note, and the rest of the backlog ages them.

**Fix.** It is open. The times that more than f areas offer could count in `_timely_slot` even when they are refused, which can only keep samples longer.

**Test.** `test_vt2_*` in `tests/known/test_samples_expiry.py` is expected to fail.
