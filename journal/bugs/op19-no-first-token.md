# OP19: `init` left out the operator's token

**Found by** the model that tested the operator's tools.

**How it showed.** If any token had been added earlier, a change to `api = "network"` wrote no `bundles/operator/token`.

**Cause.** The token was made only if `tokens.json` did not exist.

**Fix.** It is made unless its file, or a token named `operator`, exists.

**Test.** `test_the_operators_bundle_gets_a_token_although_others_were_added_first` in `tests/cli/test_init.py`.

**Cost.** None.
