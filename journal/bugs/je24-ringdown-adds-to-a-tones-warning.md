# JE24: a ringdown is counted into the size of a tone's warning

**Found by** a model that read the journal and the manual, and then tried it.

**How it shows.** A fault came soon after a tone of 12 mHz had started. On 2 of 6 grids, the tone's alarm then stated 24 or 25 mHz.

**Cause.** A warning stands while a disturbance hides its trend, but its size is read afresh, with the ringdown beside it.

**Fix.** It is open, and none has been tried. The warning could keep its last size, while a second, `oscillating` swing has the whole.

**Test.** `test_je24_` in `tests/known/test_swings.py`.
