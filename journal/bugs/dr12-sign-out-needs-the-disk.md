# DR12: signing out fails on a disk that takes no writes

**Found by** the model that reviewed the design.

**How it showed.** Signing out answered 500, and the session stayed valid.

**Cause.** `end_sessions` in `gateway/tokens.py` ends a session only by writing its file.

**Fix.** It is open. End it in memory first, and write that once the disk allows.

**Test.** `test_dr12_*` in `tests/known/test_access_sign_in.py`.
