# SG3: a faint swing is `quiet` at times

**Found by** `bench detection`.

**How it shows.** A swing of five times ambient under 5 Hz can have `quiet` windows after its first 4 s or two cycles. With `--seed 52000`, that is 6 of 400, all in frequency and of 6 to 10 mHz. Four lie under 0.25 Hz, and are named one or two windows late. Two lose windows after they were named.
One of 400 fast swings, of 13 mHz, lost one window too, which was not traced.

**Cause.** It reads under the four times that a swing needs. [The design's file](../fast-and-voltage-swings.md#faint-swings-that-lose-windows) has the three reasons, and the price of each cure.

**Tried.** A limit of 3.4 for a peak in frequency alone, with the search still starting at 3.2. Of 150 new swings, 5 were `quiet` at times, as before, so it was not kept. Why it gained nothing was not traced.

**Test.** `test_sg3_*` in `tests/known/test_swings.py`.
