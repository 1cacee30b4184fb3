# ES80: a mode at a multiple of a tone was called forced, and lost its emergency

**Found by** the model that tested the third fixes to the estimator. No release had it.

**How it showed.** A pure tone sounded at half the frequency of a mode of 0.3 to 0.5%. The mode was published as `forced`, and its `low_damping` emergency never rose, or eased to an alert. That outlasted the tone.

**Cause.** The rule for [LT1](../loosened-tests-of-modes.md) took a level swing within 3 mHz of a multiple of a larger, level one for its harmonic. One window was enough, whatever the swing's history, and the origin `driven` is never left.

**Fix.** The rule is undone. A nearly undamped mode and a harmonic read alike in one window, and the lost emergency is the worse error. No narrower rule was tried.
On nine of the tester's recordings, the counts of right and wrong readings and the alarms are again those of the code before the rule.

**Test.** `test_a_mode_at_a_multiple_of_a_tone_stays_natural_after_a_level_reading` and the next, in `tests/estimator/certify/test_kind.py`.

**Cost.** A standing harmonic that starts with a fault can again be published as a natural mode ([ES3](es3-tone-published-as-natural-mode.md)).
