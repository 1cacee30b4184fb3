# GW21: modes get the wrong name and number

**Found by** the model that reviewed the gateway's code.

**How it shows.** Exports can give a mode the name of a band that it drifted into later, and a steady mode a new number.

**Cause.** `gateway/identity.py` names a track by its newest frequency, and forgets the one that moved longest ago.

**Open.** No fix has been tried.

**Test.** `test_gw21_*` in `tests/known/test_gateway.py`, which is expected to fail.
