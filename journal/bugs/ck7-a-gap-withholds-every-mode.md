# CK7: three missed windows can cost every mode for half a minute

**Found by** the promise rig's rule `answered`, in `known`: see [the check of continuity](../check-of-continuity.md). It gives refusals, and no wrong figure.

**How it shows.** The ledger stalled for three windows of a ringdown, 23 s after a tone at 0.435 Hz had ended. For the next 16 s, modes from 0.19 to 1.43 Hz were withheld as `near_forced_tone`.
Three were still withheld so in the next ringdown, 34 s after the stall. The run missed 52 of 189 answerable modes, 37 of them during that fault. Without the stall, the same windows are answered.

**Cause.** After a gap of 6 s, `certify/marks.py` no longer trusts its history. It takes the areas' word for a tone, even one that they cannot place, and marks every mode for 28 s.
The three windows were solved as revisions, but the later ones did not gain by that. Release 0.6.0 has the same rule.

**Fixed.** A report could only point at one of its four swings, or say that its tone was at none of them. It now gives the tones' frequencies, so there is no unplaced tone and no special rule for a gap.
The area also keeps naming a tone through one more fault (`area/prelude.py`), which the coordinator used to do for it. So `certify/marks.py` went, with the history's marks and its count of the gap.

**Cost.** While a cluster is upgraded, a coordinator does not get these tones from areas of the other release. Its own history of tones works as usual.

**Test.** `tests/estimator/test_after_a_gap.py`.
