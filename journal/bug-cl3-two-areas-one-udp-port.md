# CL3: two areas of one machine cannot share a UDP port

**Found by** the model that tested the clients and connectors.

**How it shows.** Two areas of one machine cannot listen on the same UDP port, so one stays silent.

**Cause.** A port is shared only within a process, each area is a process, and nothing checks the description for it.

**Open.** No fix has been tried.

**Test.** `test_cl3_*` in `tests/known/test_streams.py`, which is expected to fail.
