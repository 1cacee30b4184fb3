# XG5: HTTP Basic is used only if the provider lists it

**Found by** the model that tested the gateway's fixes.

**How it shows.** A mock provider took the client's secret only by HTTP Basic, and left `token_endpoint_auth_methods_supported` out. OpenID Connect Discovery says that this means Basic. Every sign-in got 401 with `invalid_client`. By the code, so does one with a provider that lists both ways, if the client is registered for Basic.

**Cause.** `_granted` in `gateway/api/sign_in.py` puts the secret in the form unless there is a list without that way.

**Fix.** A provider that lists no methods gets the form, as in 0.7.0, and HTTP Basic if it refuses that. That costs one more request.

**Test.** `test_xg5_*` in `tests/gateway/api/test_providers.py`.
