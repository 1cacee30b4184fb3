# WC8: Parquet's binary tags are not read as text

**Found by** the model that tested the clients and connectors.

**How it shows.** A file had rows of time, tag and value, with the tags as `binary`. The stations were named like `b'ASH Frequency (Hz)'`. The other tags were left out with a warning, so swings of 40 MW and 3% were missed.

**Cause.** `_as_text` in `phasor/readers/binary_tables.py` and `_tag_text` in `sheet.py` call `str` on bytes.

**Fix.** Binary columns that hold UTF-8 are read as text.

**Test.** `test_wc8_` in `tests/phasor/readers/test_other_writers.py`.

**Cost.** None was measured.
