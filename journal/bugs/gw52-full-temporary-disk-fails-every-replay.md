# GW52: a full temporary disk failed replays that need no file

**Found by** the model that tested the fixes to the console and the gateway.

**How it showed.** Every download of samples answered 500, even as `c37`.

**Cause.** The temporary file was made at once, for every format.

**Fix.** It is made at the first write, and a failure of that is a 507.

**Test.** `test_gw52_*` in `tests/gateway/api/test_downloads.py`.

**Cost.** None.
