# WA7: a sheet called `MW` is left out

**Found by** the tester of the clients and connectors, a model.

**How it showed.** A swing of 40 MW on it was `quiet`.

**Cause.** Only headings of frequencies and angles could overrule such a title.

**Fix.** Any heading that names a measured quantity does.

**Tests.** `test_wa7_` in `tests/phasor/readers/test_every_column.py`.

**Cost.** None.
