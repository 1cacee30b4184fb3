# ZI2 and ZI4: two fixes to the readers misread other files

**Found by** the model that tested the fixes to the inputs before 0.8.0. Neither was released.

**How they showed.** An exciter's voltage of 3.1 per unit displaced the terminal's, so a swing of 3% was `quiet` (ZI2). A blank line before COMTRADE's time code, or a tab before its file type, shifted all times by the zone (ZI4, which the clients' tester also found, as ZA15).

**Cause.** ZA6's fix took a voltage for dead if it was under a third of the highest. ZA3's fix allowed no such white space.

**Fix.** The third is of 1 per unit at most, and the white space is allowed. Nothing else was tried, and no cost was seen.

**Tests.** `test_zi2_*` and `test_zi4_*` in `tests/phasor/readers/test_table_channels.py`.
