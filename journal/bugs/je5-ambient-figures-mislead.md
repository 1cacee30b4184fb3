# JE5: some certified ambient figures mislead on an ordinary day

**Found by** the model that read the journal and the manual for flaws, and then tried them.

**How it showed.** From 1.1 to 2.2% misled, where the goal is 0.1%. On models of real grids, only 86% of the intervals held.

**Cause.** Two traces blur close modes, and all pairs fit the same blend. On 12 tuning days, all 49 figures that were three errors off read too low, such as 8% for 16%.

**Fix.** It is open. With [a second, wary chain](../ambient-wary-figures.md), the share on 24 new grids fell from 1.56% to 0.69%, and with its second design to 0.28%. Much of that is a larger stated error.
Stating a larger one still, to reach that chain's top, cut the share by two thirds on the tuning days. It was left, because it makes no figure truer. Only poor peaks are also fitted as two (JE47).

**Test.** `test_je5_*` in `tests/known/test_ambient.py`.
