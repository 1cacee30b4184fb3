# WC11: COMTRADE's time code is ignored if it has a space

**Found by** the model that tested the clients and connectors.

**How it shows.** A file of 2013 had ` -5, -5` as its time codes. Its records were five hours early, and the summary said that times without a zone are taken as UTC.

**Cause.** `_start_s` in `phasor/readers/comtrade_table.py` matches the field without stripping it.

**Fix.** The field may have spaces around it.

**Test.** `test_wc11_` in `tests/phasor/readers/test_other_writers.py`.

**Cost.** None was measured.
