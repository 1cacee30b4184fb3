# VA2: a healthy ringdown is taken for a fall

**Found by** the model that tested the fixes to the alarms, and as VD2 by the one that tested those to the damping.

**How it showed.** Steady modes of 7.2% and 6.5% were disturbed three times. On 2 of 61 simulated grids, `analyze` raised the alert "Low damping, not certified", which 0.7.0 did not. One of them needs no liar. In another simulator, a single ringdown of 60 to 150 mHz did the same on 2 of 60 seeds, and on none with 0.7.0.

**Cause.** By the code, `with_fall` in `alarms/findings.py` takes four `model_fails` windows for a fall of damping. A healthy tail, a second disturbance or a close pair of modes gives those too.

**Fix.** It is open. It came with the fix of JE3, which stays because the old bug hid a real danger: many true falls of damping raised no alarm in their first 20 s.

**Test.** `test_va2_*` in `tests/known/test_alarms_raised_and_ended.py` is expected to fail.
