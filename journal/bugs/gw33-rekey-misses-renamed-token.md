# GW33: rekeying the operator missed a token of another name

**Found by** the model that tested the gateway's second set of fixes.

**How it showed.** The bundle's token stayed valid unless it was named `operator`. The fix of GW29 caused this.

**Cause.** The token was found only by its name.

**Fix.** It is found by its name and by its file.

**Test.** `test_rekeying_the_operator_revokes_its_token_under_any_name` in `tests/cli/test_init.py`.

**Cost.** None.
