# VI10: a sheet of currents was read as voltages

**Found by** the model that tested the fixes of the readers.

**Cause.** WA7's fix let a bare `Magnitude` overrule the title `Current`.

**Fix.** Such a sheet is left out with a warning, as in 0.7.0.

**Test.** `test_vi10_…` in `tests/offline/test_ordinary_headings.py`.

**Cost.** None was measured.
