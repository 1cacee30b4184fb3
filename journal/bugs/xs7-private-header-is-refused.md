# XS7: an ID token with a private header parameter is refused

**Found by** the model that read the code against the protocols and libraries that it uses.

**How it showed.** A mock provider put `client_id` in the header, and every sign-in got 401.

**Cause.** `_claims` in `gateway/api/sign_in.py` uses joserfc's default registry, which refuses unknown parameters even if they are not critical.

**Fix.** Unknown parameters are ignored unless they are marked critical. The list of algorithms is unchanged.

**Test.** `test_xs7_*` in `tests/gateway/api/test_providers.py`.
