# AD15: some dangerous swings are named late, too small or not at all

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** Of 4,075 dangerous windows, 1 said `quiet`, 19 did not name the swing, and 92 gave no warning. A swing of 20 mHz at 0.62 Hz is named 20 s after its start if another sensor has 60 mHz at 0.50 Hz. Just after a gap of 2 s, a swing of 30 mHz read as little as 19 (AD16).

**Cause.** It has not been traced. A swing near the noise cannot be found in its first cycles.

**Open.** No fix has been tried. The test shows only the swing that is named late.

**Test.** `test_ad15_*` in `tests/known/test_admitted_estimates.py`, which is expected to fail.
