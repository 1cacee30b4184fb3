# LT8: a rough reading is not listed unless areas see it swing

**Found by** a model that read the loosened tests. A model that checked the changed tests found that no test showed it any more.

**How it shows.** Ten areas of 50 read a mode at 3 to 30%, three of them at 3%, and none sees a swing there. The record says `too_uncertain`, and lists nothing. Release 0.5.0 does the same.
Five to eight areas of 40 read a local mode at 13 to 19%, and it is not listed either. Release 0.5.0 gave that one a range, of 10 to 22% or more.

**Cause.** `_is_worth_listing` in `certify/survey.py` leaves such readings out on purpose, since load noise gives them too. The second case came with the second fix of [ES7](es7-withheld-ranges-miss-the-truth.md).

**Tried.** Listing the loud ones of the first kind [doubted a healthy grid ten times as often as it named a poorly damped mode](../loosened-tests-of-modes.md#the-old-test-was-not-shown-to-be-wrong). Over a third of the second kind lay at no mode.
Both are trade-offs, and neither shows the old test to be wrong.

**Test.** `test_lt8_*` in `tests/known/test_loosened.py` have the old inputs, and are expected to fail.

## In release 0.7.0

It is unchanged. Listing [goes by one statistic](../withholding-rules.md#listing-es7-and-lt8) now, and these readings are several times too vague for it. To list them is to bring [ES7](es7-withheld-ranges-miss-the-truth.md) back.

**Then narrowed.** [Listing is now apart from warning](../intervals-and-listing.md#listing). A rough reading that a disturbance rang is listed with its range, though no area sees it swing. The tuning set has 14,418 entries at a true mode, for 13,820.
No fix is possible for the rest: the votes do not tell the vaguest true peaks from false ones. Boosted trees that list 92% of the true peaks put 7 entries in 100 at no mode.
