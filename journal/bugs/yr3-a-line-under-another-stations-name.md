# YR3: a CSV replay files one PMU's line under another station's name

**Found by** the model that tested the third fixes to the ledger and the streams.

**How it shows.** Two PMUs in one device shared a voltage input and an IDCODE, and each had a line. The replay had both lines under the first station. Their values and the live notices were right. Release 0.7.0 kept the names.

**Cause.** The fix of JS15 takes such PMUs for one, and `_place_lines` in `phasor/export.py` names a hidden copy's lines after the first copy.

**Fix.** It is open. JS15's fix is kept, as counting a PMU twice is worse.

**Test.** `test_yr3_*` in `tests/known/test_inputs_rarer.py`.
