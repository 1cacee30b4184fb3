# XS8: a provider behind a proxy cannot be used

**Found by** the model that read the code against the protocols and libraries that it uses.

**How it showed.** The proxy variables were ignored, and no setting names a proxy. By the code, the webhook has the same flaw.

**Cause.** `_ask` in `gateway/api/sign_in.py` makes a `ClientSession` without `trust_env`.

**Fix.** It is open. Heed the variables, which the test assumes, or add a setting.

**Test.** `test_xs8_*` in `tests/known/test_access_sign_in.py`.
