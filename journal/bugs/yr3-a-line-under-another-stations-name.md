# YR3: a CSV replay files one PMU's line under another station's name

**Found by** the model that tested the third fixes to the ledger and the streams.

**How it shows.** Two PMUs in one device shared a voltage input and an IDCODE, and each had a line. The replay had both lines under the first station. Their values and the live notices were right. Release 0.7.0 kept the names.

**Cause.** The fix of JS15 takes such PMUs for one, and `_place_lines` in `phasor/export.py` names a hidden copy's lines after the first copy.

**Fix.** In a table, a renamed copy keeps its own station if it has a line that the first copy lacks, by name or by power. Other copies still share their columns.

**Rejected.** Renaming only the line would leave it with no station, and so with no voltage angle to find a source by.

**Cost.** An analysis of such a table has the shared voltage twice, as in 0.7.0, and warns that a station repeats another's values. A table with a renamed copy takes one more pass over its frames.

**Test.** `test_yr3_*` in `tests/phasor/test_copies.py`.
