# VI6: `Ash MW (setpoint)` became a line, and raised a false alert

**Found by** the model that tested the fixes of the readers.

**Cause.** OU1's fix took any bracket after MW for a name.

**Fix.** The usual words for a signal's forms are no names. Other such words still pass for names.

**Test.** `test_vi6_…` in `tests/offline/test_ordinary_headings.py`.

**Cost.** None was measured.
