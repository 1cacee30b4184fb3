# CK14: beyond 100 areas, too many proven liars are refused a few windows late

**Found by** [the check of the speed work](../check-of-speed.md), on 400 areas with f = 40.

**How it shows.** When every area is asked in the rounds, 50, 80 or 120 areas with inconsistent replies get the first window refused as `second_camp`.
With turns, 50 of them leave two windows published, and 80 or 120 leave one. Those figures were within 0.11 point of the honest ones, but P4 does not cover them.

**Cause.** Only an area that is asked can be caught by its replies. Suspects are asked in every window, so the count passes f within one cycle of turns, which is four windows at the default budget.

**To try next.** Ask every area once a turn has more than its share of f proven liars. That would catch 80 at once, but not 41, and liars who know the turns could still avoid it.

**Test.** `tests/known/test_liars_out_of_turn.py`.
