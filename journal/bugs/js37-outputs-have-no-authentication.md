# JS37: any local user reads the results with no token

**Found by** the model that tried the flaws which the journal and the manual admit.

**How it showed.** The API wanted a token, and `allow` listed only another address. A local program still read the results from the C37.118 output.

**Cause.** `allows` in `gateway/outputs/c37.py` always adds loopback. None of the three outputs, the inputs or syslog has TLS.

**Fix.** Loopback is served only if `allow` is empty or lists it. So each output, whose protocol has no authentication, serves only the addresses that the operator gave. The cost is an upgrade step for a local reader. TLS under those protocols would be a new feature, and was not built.

**Test.** `test_js37_*` in `tests/gateway/outputs/test_c37_output.py`.
