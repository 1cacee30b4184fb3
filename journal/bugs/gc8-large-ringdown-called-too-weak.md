# GC8: a large ringdown is called too weak to measure

**Found by** a model that used the console of 0.8.0 as an operator would.

**How it showed.** After a ringdown of 81 mHz and 111 MW, the history said that the swing was too weak to measure.

**Cause.** The refusal `too_uncertain` had one text, which named a weak swing as its reason. It is given whenever no damping is sure enough, whatever the swing's size.

**Fixed** with [the error model](../error-model.md). The text now says that no damping is sure enough to publish. Such a ringdown may still be withheld.

**Test.** `test_gc8_a_large_swing_that_is_withheld_is_not_called_weak` in `tests/estimator/certify/test_forecast.py`.
