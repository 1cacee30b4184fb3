# WA8: an unclear sheet is left out

**Found by** the tester of the clients and connectors, a model.

**How it showed.** `analyze` succeeded, and that station's swing was `quiet`.

**Cause.** Every error of one sheet became a warning.

**Fix.** A column that needs a line of a map now refuses the workbook. A sheet with other faults is still left out, with a warning.

**Tests.** `test_wa8_` in `tests/phasor/readers/test_every_column.py`.

**Cost.** None.
