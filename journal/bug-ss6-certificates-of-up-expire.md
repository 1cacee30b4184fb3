# SS6: the certificates of up expire without a word

**Found by** the model that ran the stress test.

**How it shows.** The certificates of `up` expire after two years, and it then gives no records without saying why.

**Cause.** Only `node` looks at the date. `up` keeps a certificate whose names are right, and a failed handshake is logged at the debug level.

**Open.** No fix has been tried.

**Test.** `test_ss6_*` in `tests/known/test_up.py`, which is expected to fail.
