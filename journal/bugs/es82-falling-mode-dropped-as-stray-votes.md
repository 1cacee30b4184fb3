# ES82: a mode whose damping was falling was dropped as a neighbour's stray votes

**Found by** the model that tested the third fixes to the estimator. No release had it.

**How it showed.** A mode 0.05 to 0.1 Hz from a louder, healthy one fell to about 1% in a ringdown. For one or two windows the record had no entry for it, in 4 of 15 seeds.

**Cause.** `survey._is_a_shoulder`, from the fix of [ES7](es7-withheld-ranges-miss-the-truth.md), asked only whether the votes were low. The record also marks a mode `may_be_poorly_damped` for signs of a fall.

**Fix.** No entry that the record would mark so is dropped as stray votes, whatever its neighbour reads. On ten of the tester's recordings, no window now lacks a warning that the code before ES7's second fix gave.

**Test.** `test_or_their_damping_may_be_falling` in `tests/estimator/certify/test_findings.py`.

**Cost.** Some entries that lie at no mode are listed again. They were not counted.
