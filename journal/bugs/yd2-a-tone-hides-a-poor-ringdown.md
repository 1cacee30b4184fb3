# YD2: a poorly damped ringdown beside a tone loses its emergency

**Found by** the model that tested the third fixes to damping and swings.

**How it showed.** A fault left a mode of 2.2 to 2.6% ringing at 56 to 76 mHz, beside a small tone. On 4 of 40 grids no emergency came, where one had come after 10 to 12 s. On 27 more it was later.

**Cause.** A fix of JE24 held the warning at the tone's size while the rest died away, however slowly.

**Tried.** Letting the warning take the whole size once the rest died more slowly than a mode of 4%. Three of nine emergencies were still lost.

**Fix.** That fix is undone. An overstated alarm is the lesser fault.

**Cost.** JE24 is as it was.

**A lead.** Three of those twelve grids had no emergency before that fix either, only the tone's alert.

**Test.** `test_yd2_*` in `tests/estimator/detection/test_steady_tones.py`.
