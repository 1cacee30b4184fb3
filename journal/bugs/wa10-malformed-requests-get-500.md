# WA10: malformed requests get 500

**Found by** the model that tested the clients and connectors.

**How it showed.** A form that was not UTF-8, an unknown charset, a multipart form with no boundary and a name of 300 letters under `/console/` each got 500.

**Cause.** `_explain` in `gateway/api/app.py` has no answer for the errors of the form's parser or of the static route.

**Fix.** It is open. Answer 400 for the forms, and 404 for the name.

**Test.** `test_wa10_*` in `tests/known/test_outputs_api.py`.
