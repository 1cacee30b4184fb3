# VD4: a fault clears a tone's alarm

**Found by** the model that tested the fixes to the damping.

**How it showed.** After a fault, a steady tone's alarm was cleared and raised anew. It came with the rule that was tried for JE7, and was never released.

**Cause.** The tone was no longer certified as forced, so `tone_hz` did not place it.

**Fix.** It ended when that rule was taken out for [VD1](vd1-tone-turns-poorly-damped.md).

**Test.** `test_vd4_*` in `tests/offline/test_tones_after_faults.py` fails with the rule.
