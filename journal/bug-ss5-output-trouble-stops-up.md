# SS5: a held terminal stops the restarts

**Found by** the model that ran the stress test.

**How it shows.** If the terminal of `up` is held, dead nodes are not restarted. If its output cannot be written, it stops.

**Cause.** The supervisor logs to the terminal before it plans a restart, and ends the cluster whenever the process that prints ends.

**Open.** No fix has been tried.

**Test.** `test_ss5_*` in `tests/known/test_up.py`, which is expected to fail.
