# CL12: on one server, the C37.118 output listened only on loopback

**Found by** the model that tested the clients and connectors.

**How it showed.** With `up`, a receiver that `allow` named could not connect.

**Cause.** The output listened on the gateway's own host, which on one server is a loopback address.

**Fix.** If `allow` names another machine, such a gateway also listens on all of the server's addresses. The two gateways share the port, so a receiver gets whichever is running. `up` refuses to start if another cluster shares it, since a receiver would then get either grid.

**Test.** `test_cl12_*` in `tests/cluster/test_one_server.py`.

**Cost.** A server whose file already had `allow` now accepts those receivers.
