# JE41: a steady tone that switches on near a mode is called growing

**Found by** a model that read the journal and the manual, and then tried it. It is **partly fixed**.

**How it shows.** A tone of 12 mHz starts within 0.06 Hz of a healthy mode. On 6 of 12 grids it raises "Growing oscillation" 13 to 20 s later.

**Cause.** The mode takes some seconds to follow the tone, and one exponential is fitted to that rise.

**Tried.** Asking that the newest half of the trend have half of its growth. That left 4 of 12 grids, on three of which the swing was still rising, at 7 to 11 mHz. So few grids cannot tell that from chance, and the rule was not kept.

A second trial had 40 settling tones in one area. It asked that a parabola through the envelope rise in its newer half by a share of what it rose in the older.
Shares of 0.55, 0.7 and 0.85 left 29, 24 and 19 false emergencies, for 36, and the last began to lose true growth. The same test on the sizes of successive windows did no better. Most of the rest are judged on two or three cycles, where noise hides the bend.

**Fix.** Those trials looked only at the trend's own stretch. `detection/settling.py` fits the envelope from before the swing began, once as a healthy mode's answer to a steady tone, and once as each of three kinds of growth. If the first fits best, the swing is `sustained`.

**Measured.** On 48 whole grids, which also guided the design, the false emergencies fell from 21 to 2. On 80 new runs of one area, they fell from 14 to 1. Every tone kept its alarm.

**Cost.** Of 176 true emergencies of growth on new seeds, none was lost, and 10 came 2 to 6 s later.
Asking growth to fit 1.3 times better left 1 false emergency of 80 for 3, but delayed 23 true ones for 13, by up to 16 s. That was not kept.

**What is left.** A slow mode of about 6% takes so long to follow a tone that noise hides the bend.

**Tests.** `test_je41_` in `tests/estimator/detection/test_steady_tones.py`, and that in `tests/known/test_swings.py` for what is left.
