# XS13: a missing client secret gives 500

**Found by** the model that read the code against the protocols and libraries that it uses.

**How it showed.** Each sign-in answered 500, and the Cluster view named no problem.

**Cause.** `_claims` in `gateway/api/sign_in.py` lets the `OSError` out, and the probe of the provider never reads the file.

**Fix.** A secret that cannot be read gives 503 with the reason, and the regular probe names it in the Cluster view.

**Test.** `test_xs13_*` in `tests/gateway/api/test_providers.py`.
