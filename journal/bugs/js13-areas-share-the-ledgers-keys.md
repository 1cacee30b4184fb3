# JS13: an area shares its machine's keys to the ledger

**Found by** the model that tried the flaws which the journal and the manual admit.

**How it showed.** `init` put an area's key and a key that the ledger accepts into one bundle, with no warning. `up` always has that layout. The ledger was not rewritten in the trial.

**Cause.** A machine's nodes share one user and one folder: see `cluster/bundles.py` and `deploy/swingwatch.service`.

**Fix.** It is open. Give such a machine's areas a bundle and a user of their own.

**Test.** `test_js13_*` in `tests/known/test_access_keys.py`.
