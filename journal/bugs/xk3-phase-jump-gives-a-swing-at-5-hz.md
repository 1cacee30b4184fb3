# XK3: one phase jump gives a false swing at 5 Hz

**Found by** the model that tested the fixes to kinds of swings and to withholding.

**How it shows.** In ISO New England's recording, Sub 12 has a `sustained` notice of 1.5 mHz at 5 Hz from 158 to 162 s. Release 0.7.0 has none.

**Cause.** `_retimed` in `phasor/frequency.py` seeks a thinned stream by least squares. One frequency of 483 mHz among values of 25 dominates that fit, so the angles of the whole window are moved in a pattern that repeats at 5 Hz.

**Fix.** The fit leaves out reports that are over three times as far off nominal as the window's mean. The ten checks on the recordings pass again.

**Test.** `test_xk3_*` in `tests/phasor/test_phase_jumps.py`.

**Cost.** It takes a few more passes over the samples, which were not timed.
