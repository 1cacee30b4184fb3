# WB2: a quiet grid lists modes that do not exist

**Found by** the model that tested the console.

**How it showed.** In the scenario `quiet` with 12 areas, cards of 0.37, 0.41 and 0.59 Hz stood for up to 40 s.

**Cause.** Two modes beat for one piece, which passed for a jump of all frequencies. The votes then took their frequencies from those 18 s alone.

**Fix.** A seeming jump still ends the figures at once, but is followed only once it has lasted three pieces.

**Test.** `test_wb2_*` in `tests/estimator/ambient/test_forcing.py`.

**Cost.** A true jump is followed after 54 s at the earliest. On 12 grids with switching, 3.5% of the figures mislead, as before.
One of four new `quiet` grids has 18 withheld entries over 0.03 Hz from a mode in half an hour, with this fix and without it. They were not traced.
