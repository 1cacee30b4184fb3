# JE44: a tone that fades after a fault leaves a false emergency up

**Found by** the model that tested the answers of release 0.7.0.

**How it showed.** On 2 of 12 grids, an emergency of low damping was still up two minutes after the tone had gone, at a frequency with no mode.

**Cause.** The fading tone is published as a natural mode, which is ES3. No better reading can come where there is no mode, so the alarm can only lapse.

**Fix.** It is open. The alarm could be withdrawn once the same track's decay quickens as a tone's does.

**Test.** `test_je44_*` in `tests/known/test_damping.py` is expected to fail.
