# VM4: a wandering forcing alarms as low damping

**Found by** the model that tested the fixes to the ambient estimate.

**How it showed.** All modes had 8% or more, and a forcing of 2 to 3 mHz wandered by 0.03 Hz rms about a faint one. About 2% was certified there, as in 0.7.0. That now raises "Low damping", whose advice is to cut the transfer, on two seeds where 0.7.0 did not.

**Cause.** By the code, the peak is `forced_or_undamped` in the records around those figures, but `_tone_witnesses` has no memory. The size test of `is_main_mode` used to hide the false figure.

**Fix.** It is open. The alarm came with the fix of JE9, which stays because the old bug hid a real danger: a faint mode with truly poor damping raised no alarm.

**Test.** `test_vm4_*` in `tests/known/test_ambient_changes.py` is expected to fail.
