# NI8: ordinary SCADA exports are misread

**Found by** a model that tested streams, recordings and tables as a user would.

**How it showed.** Rows of time, tag and value became one signal. Files of one tag each replaced each other, and thousands or hourly rows gave nothing.

**Cause.** SCADA's own reader checked neither for repeated times nor for what it dropped.

**Fix.** The recordings' reader finds tags and thousands. A lone `Value` takes its file's name, and an hourly row lasts its hour. Each column that is not used, or that replaces other values, is named.

**Tests.** `tests/gateway/test_scada.py`.
