# JE14: the image of a fast swing is certified

**It is fixed.** An area with under 9 values a second gives no vote that is under 1% damped, and its notice names both frequencies. See [each signal's own rate](../own-rates.md), and `tests/phasor/test_own_rates.py`. The rest of this page is its history.

**Found by** the model that read the journal and the manual for flaws that the known issues left out.

**How it showed.** With five values a second, a swing at 4.5 Hz was certified at 0.5 Hz.

**Cause.** Both give the same samples. A notice says so with `image_hz`, but a mode has no such field.

**Fix.** It is open. A mode should carry its notice's `image_hz`, or be withheld.

**Test.** `test_je14_*` in `tests/known/test_damping.py` is expected to fail.
