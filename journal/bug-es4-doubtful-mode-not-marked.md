# ES4: a doubtful mode is not marked

**Found by** the model that tested the estimates.

**How it shows.** A withheld mode whose range reaches down to zero may not be marked as perhaps poorly damped, or not be listed.

**Cause.** `_examine` in `certify/survey.py` sets the flag from the votes alone. Later steps widen the range and leave the flag.

**Open.** No fix has been tried.

**Test.** `test_es4_*` in `tests/known/test_estimates.py`, which is expected to fail.
