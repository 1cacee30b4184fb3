# CL11: udp-listen keeps the address of the first route

**Found by** the model that tested the clients and connectors.

**How it shows.** A `udp-listen` stream never delivers if its area started before the link to its device was up.

**Cause.** It binds to the address that the route gives at that moment, and is never opened again.

**Open.** No fix has been tried.

**Test.** `test_cl11_*` in `tests/known/test_streams.py`, which is expected to fail.
