# GW11: the C37.118 output and the terminal missed a revision's graver swing

**Found by** the model that reviewed the gateway's code, and as PC20 by the model that checked clients' requests against every promise.

**How it showed.** A revision added a growing swing of 60 mHz to a record with a mild one of 2 mHz. `SWING` and the terminal still gave the 2 mHz.

**Cause.** They took a record's first notice for its gravest, but a revision lists its own last. The console's link to the waveforms did the same.

**Fix.** They sort the notices, with `record.gravest_first`. Sorting in the revision would have left the stored records wrong.

**Test.** `test_the_c37_output_and_the_terminal_give_the_gravest_swing_of_a_revision` in `tests/gateway/test_current.py`.

**Cost.** None.
