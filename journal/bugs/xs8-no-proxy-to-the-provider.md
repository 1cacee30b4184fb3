# XS8: a provider behind a proxy cannot be used

**Found by** the model that read the code against the protocols and libraries that it uses.

**How it showed.** The proxy variables were ignored, and no setting names a proxy. By the code, the webhook has the same flaw.

**Cause.** `_ask` in `gateway/api/sign_in.py` makes a `ClientSession` without `trust_env`.

**Fix.** The requests to the provider heed the usual proxy variables. The webhook still does not: no document says that it does, and a stray variable would then divert the alarms of a cluster that works today.

**Test.** `test_xs8_*` in `tests/gateway/api/test_providers.py`.
