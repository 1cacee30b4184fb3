# NE2: a large swing of a poorly damped mode has no alarm

**Found by** a model that gave recordings of known truth to `analyze`.

**How it showed.** Load noise kept a mode of 2% at 1.3 Hz swinging at 25 mHz rms. On 11 of 15 seeds, it had no alarm for over a third of the time that it was large.

**Cause.** There were two.

- The network takes a swing that comes and goes for a healthy one. The rule that a swing which stays large is `sustained` began again at each dip.
- A loud mode's skirts lift the floor of the spectrum, and the ambient level could rise to three times that floor. So a mode that had always been loud was learnt as ambient. One area's level reached 19 mHz, and it reported no swing at all.

**Fix.** A swing is also `sustained` if its mean size over 90 s and 60 cycles is large. Above 0.3 Hz, the frequency's ambient level passes 3 mHz only as far as the floor itself or the sensors' noise does. [The decision](../plain-rules-for-swings.md#a-swing-that-is-large-on-average) has the figures.

**What is left.** The limit on the ambient level is for the frequency only. A mode that has always been loud, and that shows only in MW or voltage, may still be learnt as ambient. That was not tried.

**Tests.** `test_ne2_*` in `tests/estimator/detection/test_plain_rules.py`.
