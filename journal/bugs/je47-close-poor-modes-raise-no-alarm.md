# JE47: two close, poorly damped modes can raise no alarm

**Found by** the model that read the journal and the manual for flaws, and then tried them.

**How it showed.** With two modes of 3% that lay 0.03 to 0.05 Hz apart, 6 of 10 grids had no alarm in 20 minutes.

**Cause.** One resonance over two peaks is too wide, and so reads too safe.

**Fix.** It is open. Fitting each peak as two has not been tried.

**Test.** `test_je47_*` in `tests/known/test_ambient.py`.
