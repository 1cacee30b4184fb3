# JS12: a session outlasts its account

**Now.** The provider is asked with the access token while that lasts. After that nothing can ask about the account, so the session loses its role and its downloads. That it can still watch is among the README's limits. See [who is trusted](../trust.md#sessions-and-versions), and `test_js12_` in `tests/gateway/api/test_providers.py`. The rest of this file describes 0.8.0.

**Found by** the model that tried the flaws which the journal and the manual admit.

**How it showed.** A disabled account's session still shelved an area, and `token revoke` in the folder of `init` said that the person had no token. With the provider down, an expired session downloaded raw samples.

**Cause.** The provider is asked about a person only at the sign-in. `keep_ending_expired` in `gateway/api/sign_in.py` ends sessions only while the provider answers, so that no wall screen goes blank.

**Fixed in part.** The gateway keeps the session's refresh token, and uses it every five minutes. `invalid_grant` ends the session, and any other failure does not. An expired session reads for at most three days. A provider that gives no refresh token cannot be asked. The costs are that the owner-only file of sessions holds those tokens, and that the provider's own limit on a session can end it early.

**Still open.** The first case still shows, as the model that [ran the cases on 0.8.0](../cases-of-0.8.0.md) found. Its provider gives no refresh token, so the disabled account's session shelved an area, and would keep its role until it expired.
With the provider down, that session also downloaded raw samples a minute after it had expired. Neither has had a further attempt. The provider could be asked with the access token while that lasts, and an expired session could be kept to the console's own routes.

**Test.** `test_js12_*` in `tests/gateway/api/test_providers.py`. Two older tests had sessions that expired in 1970, and now have ones that expired a second ago. The one in `tests/known/test_sessions.py` is expected to fail.
