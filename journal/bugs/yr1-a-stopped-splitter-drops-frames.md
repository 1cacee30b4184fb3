# YR1: an orderly stop of a splitter drops its last frames

**Found by** the model that tested the third fixes to the ledger and the streams.

**How it showed.** The replay lacked the 0.48 s before each of five stops, where 0.7.0 lacked 0.02 s.

**Cause.** The fix of JS45 left frames in the kernel until they were due. A stop closed the sockets without reading them.

**Fix.** The splitter reads every stream before its links are closed.

**Cost.** None.

**Test.** `test_js45_yr1_*` in `tests/nodes/test_splitter.py`.
