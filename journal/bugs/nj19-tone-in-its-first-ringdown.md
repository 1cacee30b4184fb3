# NJ19: a tone in its first ringdown passes for an undamped mode

**Found by** the model that read the journal for flaws that had no id. It is what remains of [SP3](sp3-steady-tone-as-an-undamped-mode.md).

**How it shows.** A tone is published as a natural mode of 0.6 to 0.9%, from 10 to 14 s after a disturbance. That happened in one of about 6,000 generated cases, most of which have no tone.

**Cause.** Until it has been watched for longer, a tone that starts with a disturbance gives nearly the samples of a mode with almost no damping. This is a form of [ES3](es3-tone-published-as-natural-mode.md).

**It is open, and no fix was tried.**

**Test.** `test_nj19_*` in `tests/known/test_ringdowns.py` is expected to fail.
