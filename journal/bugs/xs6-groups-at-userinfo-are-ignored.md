# XS6: groups that only the UserInfo endpoint gives are ignored

**Found by** the model that read the code against the protocols and libraries that it uses.

**How it showed.** With a mock of such a provider, everybody was refused as "in none of the groups". By Okta's guide, its organisation's own server is one.

**Cause.** `_claims` in `gateway/api/sign_in.py` drops the access token.

**Fix.** If the ID token lacks the groups, the UserInfo endpoint is asked, and its answer must be of the same person. That costs one more request for such a sign-in.

**Test.** `test_xs6_*` in `tests/gateway/api/test_providers.py`.
