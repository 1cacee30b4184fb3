# DY5: a faint tone that starts beside a mode raises a warning of its fall

**Found by** a model, on the reporting seeds of `bench days ordinary`, and with `bench mains`.

**How it shows.** In 32 simulated hours, tones 0.02 and 0.03 Hz from a mode gave two warnings, after 56 and 166 s. In 22 hours of Wuhan's mains, `065_ref.wav` raises one alert at 0.79 Hz, where release 0.6.0 raised none. A fall now alarms at any size, which ended [LT21](lt21-warning-of-a-faint-fall.md).

**Cause.** A mode at 2% keeps its size for half a minute or more, so a minute or two cannot show that a tone is steadier. The tracker follows the frequency, and does not hold a move of it against a fall.

**Tried.** See [the tracker](../ambient-tracker.md#a-fall-or-a-peak-that-has-come).

**Not tried.** A state of the tracker in which the mode is unchanged and a line lies beside it. It must not hide a fall that comes with a move of the frequency, as after a line has opened. A tone's shape and its energy flow may also tell.

**Test.** `test_dy5_*` in `tests/known/test_ambient.py`.
