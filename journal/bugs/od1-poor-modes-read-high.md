# OD1: ambient votes on a poor mode read high

**Open.** It was found when the old estimator's tests were run on [the learned ambient series](../ambient-learned.md).

**How it shows.** Over 8 grids, a pair's votes on a mode of 3.0% had a mean of 3.46%. On a faint mode of 2.5% between modes of 14 and 16%, they had 3.56%.

**Cause.** A vote is the likeliest damping given the training, where most modes are healthy and a grid's modes are often alike. So it leans towards the usual. The interval's network is fitted to these votes and allows for that, but the figure is their median.

**Traced.** Votes of 1.5 to 3% are right to 4% in the median, although true modes of that damping read 17% high. [Undoing the lean](../ambient-band-powers.md#od1) made twice as many healthy modes read as poor.

**Test.** `test_od1_*` in `tests/known/test_ambient.py`.

**Tried.** [Counting poor modes twice](../ambient-tails.md#the-votes-network) made modes of 5% read low. With three times the training, the mode of 3.0% reads about 3.1%, but one that fell to 2% three minutes ago reads 2.9%. That case, `test_a_vote_follows_a_change` in `tests/estimator/ambient/test_checks.py`, passes since [the votes were shown collapses](../ambient-collapses.md). A fall to 1.5% still reads over a third too high.
