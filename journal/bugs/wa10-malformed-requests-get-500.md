# WA10: malformed requests get 500

**Found by** the model that tested the clients and connectors.

**How it showed.** A form that was not UTF-8, an unknown charset, a multipart form with no boundary and a name of 300 letters under `/console/` each got 500.

**Cause.** `_explain` in `gateway/api/app.py` has no answer for the errors of the form's parser or of the static route.

**Fix.** A form that cannot be read gets 400. The console serves only the names that it listed at its start, so no other name from a request reaches the disk.

**Test.** `test_wa10_*` in `tests/gateway/api/test_access.py`.
