# JS37: any local user reads the results with no token

**Found by** the model that tried the flaws which the journal and the manual admit.

**How it showed.** The API wanted a token, and `allow` listed only another address. A local program still read the results from the C37.118 output.

**Cause.** `allows` in `gateway/outputs/c37.py` always adds loopback. None of the three outputs, the inputs or syslog has TLS.

**Fix.** It is open. Serve loopback only if `allow` is empty or lists it, which is what the test covers. The rest needs TLS.

**Test.** `test_js37_*` in `tests/known/test_access_keys.py`.
