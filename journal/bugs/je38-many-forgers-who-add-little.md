# JE38: far more than f forgers who add under 2 points are not refused

**Found by** the model that read the journal for admitted flaws, and reproduced by the model that tested the answers and connectors.

**How it shows.** Eighteen of 40 areas, where f is 4, forged 4.8% for a true 3%. One window on each of two grids published 4.4 or 4.6%.

**Cause.** `estimator/certify/dissent.py` needs camps that are 2 points apart, since honest areas that blur two close modes also differ by that much.

**Fix.** It is open, and none was tried. No rule can refuse every such camp: as the forged difference shrinks, its votes become those of honest areas.

**Test.** `test_je38_*` in `tests/known/test_many_forgers.py`.
