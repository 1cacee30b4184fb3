# CL21: watch has no position before its first record

**Found by** the model that tested the clients and connectors.

**How it shows.** `watch` skips records if it loses its gateway before its first record.

**Cause.** `follow` has no position until its first record, and the stream gives a new client no id.

**Open.** No fix has been tried.

**Test.** `test_cl21_*` in `tests/known/test_gateway.py`, which is expected to fail.
