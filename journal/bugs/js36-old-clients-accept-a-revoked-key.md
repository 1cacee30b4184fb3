# JS36: a client with the old authority accepts a revoked key

**Found by** the model that read the journal for admitted flaws, and reproduced by the model that tested the operator's tools.

**How it showed.** After `init --rekey gateway-0`, curl with the old `authority.pem` accepted the revoked key. By the journal, browsers do too, and a replaced machine's keys stay valid until a rekey. Neither was tried.

**Cause.** The list of revoked certificates reaches a client only in a new `authority.pem`.

**Fix.** It is open. The test assumes that swingwatch's own client learns the list from a sound gateway. Other clients need short-lived certificates.

**Test.** `test_js36_*` in `tests/known/test_access_keys.py`.
