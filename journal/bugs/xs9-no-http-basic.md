# XS9: the client's secret is never sent by HTTP Basic

**Found by** the model that read the code against the protocols and libraries that it uses.

**How it showed.** A mock of such a provider refused every sign-in with `invalid_client`.

**Cause.** `_claims` in `gateway/api/sign_in.py` always puts the secret in the form.

**Fix.** It is open. Go by the provider's `token_endpoint_auth_methods_supported`.

**Test.** `test_xs9_*` in `tests/known/test_access_sign_in.py`.
