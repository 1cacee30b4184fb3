# CT18: a frequency that has become noise invents and inflates swings

**Found by** the tester of streams and recordings, a model.

**How it showed.** A PMU lost its voltage, and its frequency became noise of 1.7 Hz with a good STAT. Every window had notices of up to 1,686 mHz, and another PMU's swing of 10 mHz became an emergency.

**Cause.** Detection allows for a sensor's white noise, which it measures from sample to sample. This noise was several times as strong at the frequencies of modes.

**Fix.** A stretch of 2 s is no measurement if most of its changes are over 100 mHz and their spectrum is broad. It is left out with the 2 s on each side, for streams and files alike, and the sensor counts as unwatched.

**Test.** `test_ct18_` in `tests/estimator/detection/test_every_signal.py`.

**Rejected.** Dropping a frequency whenever its voltage is missing. Some PMUs send no voltage, and a concentrator can lose only that.

**Cost.** The range of each frequency in each window. Coloured noise of under 100 mHz a sample is treated as before.
