# CL12: on one server, the C37.118 output listens only on loopback

**Found by** the model that tested the clients and connectors.

**How it shows.** With `up`, the C37.118 output listens only on loopback, whatever `allow` says.

**Cause.** It listens on the gateway's own host, which on one server is always a loopback address.

**Open.** No fix has been tried.

**Test.** `test_cl12_*` in `tests/known/test_up.py`, which is expected to fail.
