# XS4: after a sign-out, the next person is signed in as the last

**Found by** the model that read the code against the protocols and libraries that it uses.

**How it showed.** After "Sign out", "Sign in" gave the same operator with no password, with a mock provider and with Glewlwyd.

**Cause.** `sign_out` and `begin` in `gateway/api/sign_in.py` use neither the provider's `end_session_endpoint` nor `prompt` or `max_age`.

**Fix.** Every sign-in asks for `prompt=login`. Ending the provider's own session instead would sign the person out of other programs, and not every provider can. The cost is that a person who is signed in elsewhere must give their password again.

**Test.** `test_xs4_*` in `tests/gateway/api/test_providers.py`.
