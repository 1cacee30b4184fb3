# XS6: groups that only the UserInfo endpoint gives are ignored

**Found by** the model that read the code against the protocols and libraries that it uses.

**How it showed.** With a mock of such a provider, everybody was refused as "in none of the groups". By Okta's guide, its organisation's own server is one.

**Cause.** `_claims` in `gateway/api/sign_in.py` drops the access token.

**Fix.** It is open. Ask the UserInfo endpoint when the ID token lacks the claim.

**Test.** `test_xs6_*` in `tests/known/test_access_sign_in.py`.
