# CL30: stream clients take every connection

**Found by** the model that tested the clients and connectors.

**How it showed.** With a hard limit of 1,024 open files, 766 stream clients were served. Every other request was closed with no answer, so no alarm could be acknowledged, and nothing was logged.

**Cause.** The fix of GW35 lowered the bound on connections to fit the limit, but left the bound on subscribers at 4,096.

**Fix.** Streams may take all but 64 of the connections. A client beyond that gets 503, and its connection is closed, or else the refused would take the rest. A gateway that has room for fewer than 4,096 logs that at its start.

**Test.** `test_cl30_*` in `tests/gateway/api/test_bounds.py`.

**Cost.** With 1,024 open files, a gateway serves 704 streams. The systemd units allow 65,536.
