# SS6: the certificates of `up` expired without a word

**Found by** the model that ran the stress test.

**How it showed.** After two years `up` gave no records, and printed only `OVERDUE`. A cluster of `node` that ran through its last 90 days with no restart got no warning either.

**Cause.** Only `node` looked at the date, and only at its start.

**Fix.** The certificates of `up` last as long as their authority, which is twenty years. A shorter life protected nothing, as the authority's key is in the same folder. Those of an older folder are issued again at its next start. For several machines, `status` and each gateway's list of problems warn in the last 90 days, and `/metrics` has the date. Renewing at each start was not enough, since a server may run for two years.

**Test.** `test_ss6_*` in `tests/cluster/test_one_server.py` and `tests/gateway/api/test_access.py`.

**Cost.** `up` reads each certificate at its start.
