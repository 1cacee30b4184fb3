# ES15: after a noisy spell, an area missed a swing for many minutes

**Found by** the tester of the estimates, a model.

**How it showed.** All sensors of an area had 20 mHz of noise for ten minutes, and were then mended. A swing of 8 to 12 mHz there was called `quiet` for the next 13 minutes.

**Cause.** The ambient level learnt the noise, and forgot it over half an hour or more. It was saved, so a restart did not help.

**Fix.** After each window, the floor of the last 10 s is compared with the learnt one, above 1.2 Hz. If it is 2.5 times lower, that channel starts afresh, as a new area does
(`AmbientLevel.forget_if_quieter`). That also covers an area that was noisy from its start, a level that an earlier release saved, and a terminal's MW and Mvar.

**Test.** The last two tests of `tests/estimator/detection/test_past_noise.py`. In 6.7 calm hours of a single sensor, the level was never forgotten by chance.

**Cost.** One more spectrum between windows. When all of an area's sensors turn noisy at once, it reports false swings until it has learnt the noise, as it did before. That now
happens at each new spell, and not only at the first. Such notices are one area's word, and stay unconfirmed.
