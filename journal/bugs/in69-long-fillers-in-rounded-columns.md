# IN69: long runs of fillers in a rounded column stayed

**Found by** the model that tested the third set of fixes to the readers.

**How it showed.** Outages of up to 8 s that were filled with −32768 or 0 gave false swings of up to 10,739 MW.

**Cause.** The survey tried only a column's commonest value, which in a rounded column is a true one. The check of runs saw only 2 s beyond a span, so a longer run lacked one of its jumps.

**Fix.** The survey takes the commonest of the values that may be fillers. A run that reaches the edge of a span is followed for up to 10 minutes, to find its other end.

**Test.** `test_in69_*` in `tests/phasor/readers/test_doubtful_tables.py`.

**Cost.** That column is then read again over 20 minutes. A filler that the survey misses stays if its run is longer than that.
