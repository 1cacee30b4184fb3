# JE32: a swing within a tenth of a larger one's frequency is not reported

**Fixed.** Each swing has [odds and a size of its own](../swing-odds.md), and so its own warning and alarm. The second is still reported only after 20 s, which is under two of their beats. The tests are `test_je32_*` in `tests/estimator/detection/test_steady_tones.py`.

The rest of this file is from before that.

**Found by** a model that read the journal. The tester of the answers, a model too, reproduced it. It is **partly fixed**.

**How it showed.** Beside 30 MW at 1.00 Hz, 15 MW at 1.08 Hz in the same signals was in no record for 58 s.

**Cause.** A spectrum of 28 s has no valley between the two. A short one at times saw the second, but so roughly that it shared the first one's notice.

**Fix.** Where a swing has no long trend, `detection/beats.py` fits two steady swings to the last 20 s. If they leave under a twentieth of what one leaves, the second is reported as `oscillating`, at its own size.
It teaches the area nothing about loud modes, or it would cast doubt on its neighbour's warning.

**Measured** on 21 runs of each kind in one area, which also chose the limit. From 22 s after its start, the second swing was missing from 10 of 525 windows. Noisy, wandering, stepping and struck tones and loud modes gave 2 false ones in 5,040 windows.
A first design took the band's energy for the whole, which hid what the pair left. It gave 123.
The last design waits 10 s after a disturbance. On new seeds, it missed 28 of 525 windows, and gave no false swing.

**What is left.** The second swing raises no alarm of its own. The larger one still reads with their beats, which can pass for growth. Fast swings within 5.5% are still one.

**Tests.** `test_je32_` in `tests/estimator/detection/test_steady_tones.py`, and that in `tests/known/test_swings.py` for what is left.
