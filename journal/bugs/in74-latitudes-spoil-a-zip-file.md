# IN74: a list of latitudes near 50 made a zip file unreadable

**Found by** the model that tested the third set of fixes to the readers.

**How it showed.** A recording beside `stations.csv` was refused with "no column holds times".

**Cause.** A table without times counted as a recording if any column was near 50 or 60.

**Fix.** Such a table is no recording if it has 50 rows or fewer, or if it has no labelled frequency and each row has a name of its own. Latitudes and longitudes are other quantities.

**Test.** `test_in74_*` in `tests/phasor/readers/test_doubtful_tables.py`.

**Cost.** None was seen. A warning names each member that is left out.
