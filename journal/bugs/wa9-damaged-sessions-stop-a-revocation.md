# WA9: a damaged file of sessions stops `token revoke`

**Found by** the model that tested the protocols and the gateway after 0.7.0.

**How it showed.** The command failed for every token, and the leaked one still worked.

**Cause.** It ended sessions first, and let their error out.

**Fix.** It passes over such a file, from which no session is accepted anyway.

**Test.** `test_wa9_*` in `tests/gateway/test_tokens.py`.

**Cost.** None.
