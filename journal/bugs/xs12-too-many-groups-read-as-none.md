# XS12: a person in too many groups is told that they are in none

**Found by** the model that read the code against the protocols and libraries that it uses.

**How it showed.** A mock provider sent `_claim_names` in place of the groups, as Entra ID's manual describes. The refusal was false, and hid the remedy.

**Cause.** `finish` in `gateway/api/sign_in.py` takes a missing claim for no groups.

**Fix.** A missing claim has a refusal of its own, which says that the provider must send the groups.

**Test.** `test_xs12_*` in `tests/gateway/api/test_providers.py`.
