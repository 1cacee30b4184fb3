# NP3: disabled accounts stayed operators

**Found by** a model that read the code against the services that it uses.

**How it showed.** A mock of Dex refused one refresh with 400 `invalid_request` and one with 500. Both people stayed operators, and a third was never asked about.

**Cause.** Only `invalid_grant` ended a session, and one account's error ended the whole round.

**Fix.** Each account is checked by itself, and a failure is listed as a problem. Any refusal of the token ends the session. After a 500 it may only watch, until a refresh succeeds. Ending it would blank every screen whenever the provider's directory is down. A provider that is silent, or answers 502 or 503, changes no session.

**Test.** `test_each_account_is_checked_whatever_the_provider_says_of_the_others` in `tests/gateway/api/test_providers.py`.
