# XS9: the client's secret is never sent by HTTP Basic

**Found by** the model that read the code against the protocols and libraries that it uses.

**How it showed.** A mock of such a provider refused every sign-in with `invalid_client`.

**Cause.** `_claims` in `gateway/api/sign_in.py` always puts the secret in the form.

**Fix.** The secret goes by HTTP Basic if the provider lists its methods without the form's.

**Test.** `test_xs9_*` in `tests/gateway/api/test_providers.py`.
