# GW9: a revoked token kept its stream

**Found by** the model that reviewed the gateway's code, and as PC17 by the model that checked clients' requests against every promise.

**How it showed.** A client that was catching up received a record that was made 4 s after its token was revoked.

**Cause.** The stream began to check the token again only after it had caught up, and downloads never did.

**Fix.** `Access` knows every request that is under way, of any route, and ends those of a revoked token once a second. The stream's own check is gone.

**Test.** `test_a_revoked_token_loses_what_it_is_still_reading` in `tests/gateway/api/test_bounds.py`.

**Cost.** None was seen.
