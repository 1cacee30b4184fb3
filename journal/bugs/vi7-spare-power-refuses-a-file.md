# VI7: a spare column such as `GPS Signal Power (dBm)` had its file refused

**Found by** the model that tested the fixes of the readers.

**Cause.** OU6's fix refuses a power whose unit is not known.

**Fix.** kVA and dBm are known as units of other quantities, and a power supply is no power.

**Test.** `test_vi7_…` in `tests/offline/test_ordinary_headings.py`.

**Cost.** None was measured.
