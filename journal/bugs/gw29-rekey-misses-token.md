# GW29: rekeying the operator could miss the leaked token

**Found by** the model that tested the gateway's fixes.

**How it showed.** If the plain token had been taken out of the folder, `init` made a second one, and `--rekey operator` revoked only that.

**Cause.** The token was found by its plain file, and the fix of OP19 took a missing file for a token that was never made.

**Fix.** The token is found by its name, `operator`, and no second one is made.

**Test.** `test_rekeying_the_operator_replaces_the_token_in_its_bundle` in `tests/cli/test_init.py`.

**Cost.** None.
