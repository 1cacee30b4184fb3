# LI14: liars hide an ambient emergency by their amplitudes

**Found by** the model that tested lying areas.

**How it showed.** Liars can hide an alarm that rests on a mode's damping. All 400 areas certify modes of 8% and 2%. The 40 liars change only their amplitudes, and the emergency never rises. Naming the mode avoids that.

**Cause.** A mode's amplitude is a quartile that liars can move both ways, and `_is_main_mode` in `gateway/alarms/evidence.py` needs three quarters of the loudest mode's.

**Fix.** A certified mode's shape has every witness's amplitude, so the gateway works out the least and the most that the quartile would be without the liars. It compares the
most for the poor mode with the least for the loudest. A mode that is a main one by the honest areas' own amplitudes therefore stays one.

**Test.** `test_liars_cannot_hide_the_ambient_emergency_*` in `tests/alarms/test_main_modes.py`.

**Cost.** A somewhat fainter mode now counts as a main one, unless f is 0. A withheld mode has no shape, so liars can still move its amplitude. They can also still hide a damping that is marginal,
as `docs/alarms.md` says: to stop that, f + 1 low votes would have to alarm, and f liars with the lowest honest vote would break P7.
