# GW14: one failed read locks everyone out

**Found by** the model that reviewed the gateway's code.

**How it shows.** Tokens that are revoked at the same moment can stay valid, and one failed read of their file locks everyone out.

**Cause.** `gateway/tokens.py` has no lock, and caches a failed read.

**Open.** No fix has been tried.

**Test.** `test_gw14_*` in `tests/known/test_gateway.py`, which is expected to fail.
