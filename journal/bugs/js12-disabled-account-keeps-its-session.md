# JS12: a session outlasts its account

**Found by** the model that tried the flaws which the journal and the manual admit.

**How it showed.** A disabled account's session still shelved an area, and `token revoke` in the folder of `init` said that the person had no token. With the provider down, an expired session downloaded raw samples.

**Cause.** The provider is asked about a person only at the sign-in. `keep_ending_expired` in `gateway/api/sign_in.py` ends sessions only while the provider answers, so that no wall screen goes blank.

**Fix.** It is open. Ask again every few minutes with a refresh token, and bound how long and what an expired session may read.

**Test.** `test_js12_*` in `tests/known/test_access_sign_in.py`.
