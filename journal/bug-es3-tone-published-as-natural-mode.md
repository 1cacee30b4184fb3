# ES3: a fading tone is published as a natural mode

**Found by** the model that tested the estimates.

**How it shows.** A forced oscillation that starts with a fault can be published as a natural mode with little damping. A tone that fades over 20 to 50 s reads as a mode of 0.6 to 1%.

**Cause.** `_is_rung` in `certify/kind.py` accepts any swing if another mode rings. In its first windows, a linear fade may be impossible to tell from a slow decay.

**Open.** No fix has been tried.

**Test.** `test_es3_*` in `tests/known/test_estimates.py`, which is expected to fail.
