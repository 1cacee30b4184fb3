# GW53: over HTTP/1.0, a full temporary disk answered every download with 500

**Found by** the third model that tested the clients and connectors.

**How it showed.** Even an export of 57 bytes failed.

**Cause.** Such a download is made whole in a temporary file, whose errors were not caught.

**Fix.** Up to 4 MiB stay in memory. Beyond that, a failed write is a 507 that advises HTTP/1.1.

**Test.** `test_gw53_*` in `tests/gateway/api/test_downloads.py`.

**Cost.** Up to 32 MiB of memory for eight downloads.
