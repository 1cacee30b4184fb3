# XI9: a starting standby lists a swing again

**Fixed.** A reading that is no warning, and whose peak is at least twice as wide, is now an echo if it lies within that width and is at most a quarter larger. The test is in `tests/protocol/test_rough_echoes.py`.
It was not measured on running standbys. Dropping all of a starting half's swings was rejected, since a report cannot show that the other half has every signal.

**Found by** the model that tested the fixes to the inputs.

**How it showed.** Resting standbys were restarted three times during steady swings. In 8 of 30 windows a `sustained` swing had a second confirmed notice, mostly `oscillating`, and once 28 MW at 0.66 Hz for 40 MW at 0.70 Hz. On 0.7.0 none had. No further alarm was up at the end. Another run also had notices of about 10 MW at 0.1 and 0.2 Hz, where nothing swung.

**Cause.** A half with a few seconds of samples reports its swings. `are_told` in `estimator/model.py` takes a report for no echo if any of its four sizes is a tenth larger, even one that is only noise, as 0.1 mHz against 0.03. It is then listed beside that of the half with the whole window.

**Fix.** It is partly fixed. A size too small ever to be a swing (0.5 mHz, 1.25 MW or Mvar, 0.075%) no longer makes a report new. A starting half's rough reading is still listed if it has another frequency, or is a tenth larger.

**Tests.** `test_xi9_` in `tests/protocol/test_pairs.py`. The open part is in `tests/known/test_inputs_rarer.py`.

**Rejected.** Undoing the fix of PR2, which lost swings altogether. Silencing a starting half would lose those that only it sees.

**Result.** In one run of the first case, 1 of 41 windows had a second notice, of 33 MW at 0.31 Hz for 40 MW at 0.35 Hz.
