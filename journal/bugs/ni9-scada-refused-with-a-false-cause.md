# NI9: a SCADA file is refused with a false cause

**Found by** a model that tested streams, recordings and tables as a user would.

**How it showed.** With semicolons or an empty last row, it was told that each time needs its offset.

**Cause.** SCADA's own reader knew only commas and whole rows.

**Fix.** It is replaced by the recordings' reader.

**Tests.** `tests/gateway/test_scada.py`.
