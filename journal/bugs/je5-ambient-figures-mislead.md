# JE5: some certified ambient figures mislead on an ordinary day

**Found by** the model that read the journal and the manual for flaws, and then tried them.

**How it showed.** From 1.1 to 2.2% misled, where the goal is 0.1%. On models of real grids, only 86% of the intervals held.

**Cause.** Two traces blur close modes, and all pairs fit the same blend.

**Fix.** It is open. With [a second, wary chain](../ambient-wary-figures.md), the share on 24 new grids fell from 1.56% to 0.69%. Fitting each peak as two, and covering the less damped, has not been tried.

**Test.** `test_je5_*` in `tests/known/test_ambient.py`.
