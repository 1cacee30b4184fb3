# ES10: one burst in a sensor's frequency hid its swing for 28 s

**Found by** the tester of the estimates, a model.

**How it showed.** Switching gave one PMU two pulses of 1 Hz, and started a swing of 15 to 25 mHz there. Every record said `quiet` until the pulses were 28 s old.

**Cause.** A sensor's noise was taken from its roughest 2 s of the last 28, and counted as white noise throughout. A tone at 8 to 14 Hz counted as white noise too.

**Fix.** In a sensor that is rougher than the others, `signals._without_bursts` bridges each burst of up to half a second. `signals._recent_noise` then gives each filter the noise of the
time that it covers, less what the spectrum's median shows to be a tone.

**Tried.** The noise of each filter's own time, without the bridging, still missed one window after a burst, and 8 of 28 windows under bursts that came every 7 s.

**Test.** `tests/estimator/detection/test_past_noise.py`.

**Cost.** None was measured in false swings. With spells of 20 mHz of noise at one sensor, 6 of 2,292 windows had one, and 7 before. With bursts, none had, and 1 before.
