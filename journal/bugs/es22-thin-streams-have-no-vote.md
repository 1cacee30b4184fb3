# ES22: lossy and slow sources lose the answers that 0.5.0 gave

**Found by** the model that tested the fixes of the estimates.

**How it shows.** On 4 seeds of one ringdown, with `analyze`, 0.5.0 published no wrong mode from any of these. With every third sample known, it published 113 right modes, and this release none. With 55% of the samples lost at random, it was 119 and 54. With six values a second, each repeated, it was 144 and none. With whole samples it is 153 and 146. Release 0.5.0 does not have it.

**Cause.** `conditioning.is_current` (ES2) asks for half of the last 4 s of samples, and not for samples that reach the window's end. `_is_stepped` (ES8) leaves out every source under 10 values a second, even if it is fast enough for the band.

**Fix.** One rule in `area/pace.py` replaces both: a sensor speaks if it really measures five times a second. Up to five missing rows between two samples count as measured time, for the fit and for detection.
A source of five values a second has its first image at 3 Hz, above the fitted band. On two seeds, whole samples gave 72 right modes. Every third sample gave 69, a loss of 55% gave 68, and six values a second gave 66. None was wrong.

**Test.** `tests/signals/test_pace.py`. A test in `test_present.py` asked that six values a second get no vote, which was this bug. It now uses three.

**Cost.** None was seen.
