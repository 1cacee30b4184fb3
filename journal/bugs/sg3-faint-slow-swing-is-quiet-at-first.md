# SG3: a faint slow swing is `quiet` at first

**Found by** `bench detection`.

**How it shows.** A swing of five times ambient under 5 Hz can have `quiet` windows after its first 4 s or two cycles. Those that were traced were of 1 to 5 mHz, below any default alarm's size.

**Cause.** It reads under the four times that a swing needs. [The design's file](../fast-and-voltage-swings.md#faint-swings-that-lose-windows) has the three reasons, and the price of each cure.

**Test.** `test_sg3_*` in `tests/known/test_swings.py`.
