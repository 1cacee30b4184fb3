# LI14: liars hide an ambient emergency by their amplitudes

**Found by** the model that tested lying areas.

**How it shows.** Liars can hide an alarm that rests on a mode's damping. All 400 areas certify modes of 8% and 2%. The 40 liars change only their amplitudes, and the emergency never rises. Naming the mode avoids that.

**Cause.** A mode's amplitude is a quartile that liars can move both ways, and `_is_main_mode` in `gateway/alarms/evidence.py` needs three quarters of the loudest mode's.

**Open.** No fix has been tried.

**Test.** `test_li14_*` in `tests/known/test_liars.py`, which is expected to fail.
