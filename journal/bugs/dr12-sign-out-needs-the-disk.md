# DR12: signing out fails on a disk that takes no writes

**Found by** the model that reviewed the design.

**How it showed.** Signing out answered 500, and the session stayed valid.

**Cause.** `end_sessions` in `gateway/tokens.py` ends a session only by writing its file.

**Fix.** The session ends in memory first, and the end is written as soon as the disk allows. The answer is 503 meanwhile, since a restart before that would bring the session back.

**Test.** `test_dr12_*` in `tests/gateway/api/test_providers.py`.
