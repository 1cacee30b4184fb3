# ZI3: a slow channel reads too low

**It is fixed.** A signal gives no size above half of [its own rate](../own-rates.md), and a corrected one below. `tests/phasor/test_own_rates.py` shows it. The rest of this page is its history.

**Found by** the model that tested the last fixes to the inputs.

**How it shows.** A long table had MW, or a current's or a voltage's magnitude, at one row a second. A swing of 40 MW at 0.7 Hz was reported as 4 to 7 MW, and at two rows a second as 26 MW. A warning calls the line unwatched, but the figure is still given. A slow voltage gave 0.1% for 1%, with no warning. Five rows a second gave the right sizes.

**Cause.** This is from reading the code. Since the fix of [ZA1](za1-a-slow-power-is-dropped.md), `TimeGrid.beside` leaves such rows in their own places on the frequency's grid, and they size any swing that the frequency shows. Release 0.7.0 gives the same figures where the frequency has 30 rows a second.

**Fix.** It is open, and none was tried. Leaving those rows out gives no figure, but that was ZA1, which lost an emergency.

**Test.** `test_zi3_` in `tests/known/test_slow_channels.py`.
