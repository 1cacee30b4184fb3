# VD5: a tone's event has a damping

**Found by** the model that tested the fixes to the damping.

**How it showed.** A tone's event kept a certified damping of -0.06%. It came with the rule that was tried for JE7, and was never released.

**Cause.** The tone was no longer certified as forced, and only a `forced` event drops a stray natural reading.

**Fix.** It ended when that rule was taken out for [VD1](vd1-tone-turns-poorly-damped.md).

**Test.** `test_vd5_*` in `tests/offline/test_tones_after_faults.py` fails with the rule.
