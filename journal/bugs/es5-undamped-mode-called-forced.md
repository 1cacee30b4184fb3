# ES5: an undamped mode is called forced

**Found by** the model that tested the estimates.

**How it shows.** A faint natural mode that has lost its damping can be called forced.

**Cause.** The track forgets that the mode was rung, and `_kind` in `certify/kind.py` calls any level swing of unknown origin forced.

**Fix.** A track remembers that it `rang`. Until it grows by more than its damping explains, it needs the same evidence to be called forced as a rung swing does: travelling phases, or 10 s very near zero.
On 78 falls, which were used in the work, 10 readings were called forced before, and none now. The forced readings of the recordings with tones did not change in number.

**Test.** `tests/estimator/test_stories.py`.

**Cost.** Such a mode is withheld as `forced_or_undamped`. A track has one more field, which 0.5.0 ignores.
