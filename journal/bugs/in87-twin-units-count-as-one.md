# IN87: two units at one set point counted as one

**Found by** the model that tested the fixes to the streams and the readers.

**How it showed.** Two overlapping exports had `G1` and `G2` at 300 MW. A swing of 60 MW on `G2` gave no event. It was never released.

**Cause.** The fix of IN78 joined terminals of any names if they agreed in three pieces of 10 s.

**Fix.** Only terminals of one name are joined, and the whole overlap is compared.

**Test.** `test_in87_*` in `tests/phasor/readers/test_line_ends.py`.

**Cost.** One line under two names counts as two.
