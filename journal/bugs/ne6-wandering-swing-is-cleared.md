# NE6: the emergency of a large swing is cleared while its frequency strays

**Found by** a model that gave recordings of known truth to `analyze`.

**How it showed.** A swing of a constant 60 mHz strayed by 15% within seconds. On 12 of 15 seeds it had no alarm for 10 s or more, with a median of 70 s.

**Cause.** An area followed a swing only within 0.03 Hz or 4%, so its time at a large size began again with each step. An alarm is also held only by notices at its own frequency.

**Fix.** The rules of size now look at the largest swing within a factor of 1.5 in frequency. A swing that has strayed warns at its median frequency, so that its windows add up to one alarm. [The decision](../plain-rules-for-swings.md#a-swing-that-is-large-on-average) has the figures.

**What is left.** Where the swing rests for some cycles, the network is sure of it there, and it gets a further alarm. That is [JE21](je21-wandering-swing-has-many-alarms.md).

**Tests.** `test_ne6_*` in `tests/estimator/detection/test_plain_rules.py`.
