# GW12: a stream that resumed beyond the ledger stayed silent

**Found by** the model that reviewed the gateway's code, and as PC19 by the model that checked clients' requests against every promise.

**How it showed.** If the ledger took over 0.25 s to answer, a record number that it did not have got 200, and then only heartbeats.

**Cause.** The check of the position was given up for good.

**Fix.** The stream repeats the check once it has begun, and closes if it fails.

**Test.** `test_a_stream_beyond_a_slow_ledger_is_ended` in `tests/gateway/test_current.py`.

**Cost.** None.
