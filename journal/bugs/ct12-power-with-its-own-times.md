# CT12: a power with times of its own is not watched

**Found by** the tester of streams and recordings, a model.

**How it showed.** A station's MW were stamped 12 ms after its frequency, or came at another rate. A swing of 40 MW was `quiet`.

**Cause.** Rows that were off the frequency's grid were dropped.

**Fix.** A tag whose rows are off that grid, or slower, is interpolated onto it.

**Tests.** `test_ct12_` in `tests/phasor/readers/test_every_column.py`.

**Cost.** None.
