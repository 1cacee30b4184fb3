# DY5: a faint tone that starts beside a mode raises a warning of its fall

**Open again,** since [the learned ambient series](../ambient-learned.md) replaced the fix below. The network cannot tell a wandering tone from a fall in its first two minutes, and it is not sure enough of a faint one to give notice. The test is `test_dy5_*` in `tests/known/test_ambient.py`.

On made-up grids, a wandering tone that began 0.01 Hz from a mode warned on 2 of 30. A faint, steady one had no notice from a pair of areas after two minutes on 66 of 200.

**Found by** a model, on the reporting seeds of `bench days ordinary`, and with `bench mains`.

**How it shows.** In 32 simulated hours, tones 0.02 and 0.03 Hz from a mode gave two warnings, after 56 and 166 s. In 22 hours of Wuhan's mains, `065_ref.wav` raises one alert at 0.79 Hz, where release 0.6.0 raised none. A fall now alarms at any size, which ended [LT21](lt21-warning-of-a-faint-fall.md).

**Cause.** A mode at 2% keeps its size for half a minute or more, so a minute or two cannot show that a tone is steadier. The tracker follows the frequency, and does not hold a move of it against a fall.

**Tried.** See [the tracker](../ambient-tracker.md#a-fall-or-a-peak-that-has-come).

**Narrowed.** A fall must now [explain the samples better than a line](../ambient-rivals.md). Wuhan's 25 hours now raise no alarm.

**Fixed.** A tone that wanders has the spectrum of a poorly damped mode, and a rival that kept its size while its phase wandered did not stop it. A steady tone could also win for its first minute.
The first now has [a rival of its own](../ambient-false-rate.md), whose height the mode's drive does not bind, and the second a wider margin.

**Not tried.** Comparing the tone's shape over all areas with the mode's, or its energy flow.

**Test.** `test_dy5_*` in `tests/estimator/ambient/test_rivals.py`.
