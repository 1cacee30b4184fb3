# QB8: with Glewlwyd, deleted and revoked accounts stayed operators

**Found by** a model that ran the gateway against that provider.

**How it showed.** A deleted, a revoked and a disabled account could all still shelve an alarm after 315 s.

**Cause.** Glewlwyd refuses a refresh with the status 400 and no body, which passed for an outage. If the client may not refresh, it still hands out a token, and then answers 403. For a disabled account, it accepts the refresh.

**Fix.** A bare 400 ends the session. A refresh token that may not be used counts as none, so that session only watches after 15 minutes. Nothing can be done for the disabled account, since the provider still vouches for it. The manual says to revoke its tokens.

**Test.** `test_each_account_is_checked_whatever_the_provider_says_of_the_others` and `test_a_refresh_token_that_may_not_be_used_vouches_for_nobody` in `tests/gateway/api/test_providers.py`.
