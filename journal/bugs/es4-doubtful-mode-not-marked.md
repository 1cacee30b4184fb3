# ES4: a doubtful mode is not marked

**Found by** the model that tested the estimates.

**How it shows.** A withheld mode whose range reaches down to zero may not be marked as perhaps poorly damped, or not be listed.

**Cause.** `_examine` in `certify/survey.py` sets the flag from the votes alone. Later steps widen the range and leave the flag.

**Fix.** One function, `candidate.open_below`, now opens a range down to zero for a fall, a failed check or a tone, and the mode is then marked. The mark does not decide what is listed, so no mode is lost by it.
A range that reaches zero only because a healthy reading is rough stays unmarked, as nothing speaks for poor damping there. A mode that fails the check is still not listed if its votes are under 5% and no area sees any swing.

**Test.** `tests/estimator/test_stories.py`.

**Cost.** A healthy mode that is withheld for a fall by chance is now marked too. The window series raises no alarm by this mark.
