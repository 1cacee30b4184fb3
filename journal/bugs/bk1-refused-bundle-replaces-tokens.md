# BK1=DR5: a bundle that a machine refuses still replaces its tokens

**Found by** the model that tested changes, backup, restore and upgrade in 0.7.0, and by the one that reviewed the design.

**How it showed.** After `init --rekey operator`, an older bundle was copied to a machine and refused. Yet the leaked token worked again, and the new one got 401. Another cluster's bundle did the same.

**Cause.** Gateways read `tokens.json` where it was copied. It had no version, and no checksum covered it.

**Fix.** [One version and one checksum](../live-settings.md#one-checked-ordered-thing) cover the settings, keys and tokens. Gateways read the tokens of the copy in force.

**Test.** `test_bk1_*` and `test_no_order_of_bundles_*` in `tests/cluster/test_new_settings.py`.

**Cost.** Copied tokens take effect within a second, with the rest of their bundle, and not at the next request. An older bundle can no longer be put back.
