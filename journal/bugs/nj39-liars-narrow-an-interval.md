# NJ39: liars can narrow an interval slightly

**It is open.**

**Found by** [the check of the first redesigns](../check-of-the-first-redesigns-after-0.8.0.md), which saw that the test of this runs without the fitted error model.

**How it shows.** Five liars among 50 areas vote for the true damping, and state almost no error. One mode's standard error is then 0.254 points, where the 45 honest areas give 0.284 with no hostile budget and 0.316 with one.

**Cause.** The error model reads the scatter of the votes and their stated errors. Their ranks allow for f liars, but liars who agree still move those ranks towards the middle.

**To try next.** Widen the model's result to at least what it gives without the f votes that are nearest to the middle. That costs honest answers, so it must be measured on both sides. Nothing has been tried.

**Test.** `tests/known/test_error_model_under_attack.py`.
