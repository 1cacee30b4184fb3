# NL2: one old swing hung every gateway

**Found by** a model that tested the core with a lying area on a real cluster.

**How it showed.** The liar offered one old swing with two windows, one in 1970 and one a quarter of an hour ago. Both gateways stopped answering, and hung again after a restart, as the record was in the ledger.

**Cause.** The alarm rules stepped from a swing's first window to its last in strides of 20 s, which was 90 million steps.

**Fix.** They try only the spans that end at one of the swing's windows. The fix is in the reader, so a ledger that holds such a record serves again.

**Test.** `test_nl2_the_work_for_an_entry_does_not_grow_with_the_time_between_its_windows` in `tests/gateway/alarms/test_earlier.py`.
