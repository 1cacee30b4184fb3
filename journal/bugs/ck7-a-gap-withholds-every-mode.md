# CK7: three missed windows can cost every mode for half a minute

**Found by** the promise rig's rule `answered`, in `known`: see [the check of continuity](../check-of-continuity.md). It gives refusals, and no wrong figure.

**How it shows.** The ledger stalled for three windows of a ringdown, 23 s after a tone at 0.435 Hz had ended. For the next 16 s, modes from 0.19 to 1.43 Hz were withheld as `near_forced_tone`.
Three were still withheld so in the next ringdown, 34 s after the stall. The run missed 52 of 189 answerable modes, 37 of them during that fault. Without the stall, the same windows are answered.

**Cause.** After a gap of 6 s, `certify/marks.py` no longer trusts its history. It takes the areas' word for a tone, even one that they cannot place, and marks every mode for 28 s.
The three windows were solved as revisions, but the later ones did not gain by that. Release 0.6.0 has the same rule.

**To try next.** Take a gap off the live history once its windows have been solved. Let a tone that the history knew before the gap explain the areas' unplaced marks.

**Test.** `tests/known/test_after_a_gap.py`. It passes without the gap. A story of ten areas did not show the bug.
