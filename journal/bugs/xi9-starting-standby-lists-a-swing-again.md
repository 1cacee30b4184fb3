# XI9: a starting standby lists a swing again

**Fixed.** A reading that is no warning, and whose peak is at least twice as wide, is now an echo if it lies within that width and is at most a quarter larger.
It was not measured on running standbys. Dropping all of a starting half's swings was rejected, since a report cannot show that the other half has every signal.

**Found by** the model that tested the fixes to the inputs.

**How it showed.** Resting standbys were restarted three times during steady swings. In 8 of 30 windows a `sustained` swing had a second confirmed notice, mostly `oscillating`, and once 28 MW at 0.66 Hz for 40 MW at 0.70 Hz. On 0.7.0 none had. No further alarm was up at the end. Another run also had notices of about 10 MW at 0.1 and 0.2 Hz, where nothing swung.

**Cause.** A half with a few seconds of samples reports its swings. `are_told` in `estimator/model.py` takes a report for no echo if any of its four sizes is a tenth larger, even one that is only noise, as 0.1 mHz against 0.03. It is then listed beside that of the half with the whole window.

**The first fix,** in 0.8.0. A size too small ever to be a swing (0.5 mHz, 1.25 MW or Mvar, 0.075%) no longer makes a report new. A starting half's rough reading was still listed if it had another frequency, or was a tenth larger.

**Tests.** `test_a_rough_reading_of_a_swing_that_is_told_is_an_echo` in `tests/protocol/test_rough_echoes.py`, and for the first fix `test_xi9_*` in `tests/protocol/test_pairs.py`.

**Rejected.** Undoing the fix of PR2, which lost swings altogether. Silencing a starting half would lose those that only it sees.

**Result of the first fix.** In one run of the first case, 1 of 41 windows had a second notice, of 33 MW at 0.31 Hz for 40 MW at 0.35 Hz.
