# SS12: a setting of inf leaves a folder that no command opens

**Found by** the model that ran the stress test.

**How it shows.** A setting of `inf` leaves a folder that no command opens.

**Cause.** JSON has no `inf`, so `cluster.json` gets `null`, and most settings have no bounds.

**Open.** No fix has been tried.

**Test.** `test_ss12_*` in `tests/known/test_up.py`, which is expected to fail.
