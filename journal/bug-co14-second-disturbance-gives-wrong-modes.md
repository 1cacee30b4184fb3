# CO14: a second disturbance gives wrong modes

**Found by** the model that tested the core.

**How it shows.** A second disturbance during a ringdown can give modes that the grid does not have, such as −9.6% for a true 8.7%. On 25 seeds, 6 of 1,143 modes misled after a second fault, 2 of 740 after a second trip, and 22 of 1,085 after a plant's burst.

**Cause.** It was not confirmed. The areas' test of the model seems to miss the second onset, and all make the same fit across it. `_follow` in `certify/survey.py` distrusts only a stray reading with a large error.

**Open.** No fix has been tried.

**Test.** `test_co14_*` in `tests/known/test_estimates.py`, which is expected to fail.
