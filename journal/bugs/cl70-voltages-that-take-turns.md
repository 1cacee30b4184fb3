# CL70: a voltage that came and went made a false swing

**Found by** a model that tested live streams after the fixes of CL54 and CL61 to CL63. No release had this bug.

**How it showed.** On a calm grid, a bus voltage was missing for 0.5 s in every 2 s. The power flipped between 400 and 870 MW, and records had a `sustained` swing of 211 MW.

**Cause.** Each sample chose its voltage alone, and the steps between the voltages entered the power. Tables did the same for zeros, low values and whole lost seconds.

**Fix.** If the choice changes more than once in the span that is read, only the samples with the commonest voltage are kept.

**Test.** `test_cl70_*` in `tests/phasor/test_open_lines.py`.

**Cost.** The other samples are gaps, even if the commonest voltage is an open line's that hovers at the limit. A stream keeps two more bytes for each sample of a line.
