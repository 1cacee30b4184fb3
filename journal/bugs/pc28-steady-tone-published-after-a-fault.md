# PC28: a tone that had sounded for 45 s was published as a natural mode after the next fault

**Found by** the model that checked clients' requests against every promise, in a run with failing coordinators.

**How it showed.** A tone began 2 s after a fault. After the next fault, 34 s later, two windows published it as a natural mode of 0.2% and 0.06%.

**Cause.** It takes no failure: 2 of 24 seeds showed it in one process. The tone's track was `rung`, and its first, rough readings kept it from counting as steady until the next fault. That fault kept the origin and wiped the readings,
so one new reading of 0.25 ± 0.5% passed for a mode's.

**Fix.** At a disturbance, a rung swing whose last six readings were all within 0.055 point of zero is remembered as a tone. None of the 24 seeds then shows it. The live run was not repeated.

**Test.** The last test of `tests/estimator/detection/test_tone_history.py`.

**Cost.** A natural mode that near zero is called forced after the next fault, as it would soon have been without one.
