# XS2: a malformed address of the OpenID provider's crashes every gateway

**Found by** the model that read the code against the protocols and libraries that it uses.

**How it showed.** With `https://[idp-host]/keys` in the description, both gateways restarted ten times in 50 s, and 292 of 463 requests for `/healthz` failed.

**Cause.** `_provider` in `gateway/api/sign_in.py` lets the `ValueError` of `urlsplit` out. That ends `keep_ending_expired`, and with it `serve`. By the code, a deeply nested answer's `RecursionError` does the same.

**Fix.** It is open. Turn both into the problem that nobody can sign in.

**Test.** `test_xs2_*` in `tests/known/test_access_sign_in.py`.
