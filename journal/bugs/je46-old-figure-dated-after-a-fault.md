# JE46: the old ambient figure is dated after the fault that ended it

**Found by** the model that read the journal and the manual for flaws, and then tried them.

**How it showed.** A fault left a mode with 2.6%. The ambient series certified 10.2%, dated up to 28 s after the fault.

**Cause.** A struck piece counted for little, but dated the vote. The tracker took a fault to make a jump no likelier.

**Fix.** After a struck piece, [a second, wary chain](../ambient-wary-figures.md) takes a jump to have a chance of 40%. A figure over 5% is then withheld as `changing` until new samples bear it out.
The same mistake dated a figure by pieces with no samples, so a vote now has the date of its newest piece with any. On 8 new grids, stale figures fell from 20 to none.

**Test.** `test_je46_*` in `tests/estimator/ambient/test_present.py`.

**Cost.** A fault that changes nothing takes each figure away for about a minute. A chance of 80%, with a stricter rule for withholding, took it for 100 s and gained nothing.
