# VI1: `Va_Bus1_kV` was read as an angle, and its swing was `quiet`

**Found by** the model that tested the fixes of the readers.

**Cause.** OU2's fix took `1_kV` for a bus's level, and then `Va` for an angle.

**Fix.** The rest of the heading must spell out another quantity.

**Test.** `test_vi1_…` in `tests/offline/test_ordinary_headings.py`.

**Cost.** None was measured.
