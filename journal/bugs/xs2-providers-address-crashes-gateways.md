# XS2: a malformed address of the OpenID provider's crashes every gateway

**Found by** the model that read the code against the protocols and libraries that it uses.

**How it showed.** With `https://[idp-host]/keys` in the description, both gateways restarted ten times in 50 s, and 292 of 463 requests for `/healthz` failed.

**Cause.** `_provider` in `gateway/api/sign_in.py` lets the `ValueError` of `urlsplit` out. That ends `keep_ending_expired`, and with it `serve`. By the code, a deeply nested answer's `RecursionError` does the same.

**Fix.** The addresses are checked as the description is decoded, so any fault in it is the one problem that nobody can sign in. So is an answer that is nested too deeply.

**Test.** `test_xs2_*` in `tests/gateway/api/test_providers.py`.
