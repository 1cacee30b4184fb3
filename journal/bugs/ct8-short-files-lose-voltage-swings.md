# CT8: short files lose slow swings of voltage

**Found by** the tester of streams and recordings, a model.

**How it showed.** In files of 10 s, a swing of 3% at 0.1 Hz was `quiet`.

**Cause.** Each file's voltages were rows of their own.

**Fix.** `Recording.readings` joins the sources that have the same sensors, lines and rate.

**Tests.** `test_ct8_` in `tests/phasor/readers/test_every_column.py`.

**Cost.** Files whose channels differ still give rows of their own.
