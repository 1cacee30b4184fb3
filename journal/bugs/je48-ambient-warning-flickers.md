# JE48: the ambient warning comes and goes

**Found by** the model that read the journal and the manual for flaws, and then tried them.

**How it showed.** On 3 of 8 sinking grids, later records dropped the warning while the mode stayed under 3%.

**Cause.** Each record decides `has_fallen` afresh, by one threshold with no memory.

**Fix.** It is open. An area could keep its call for a warning until it measures a better damping.

**Test.** `test_je48_*` in `tests/known/test_ambient.py`.
