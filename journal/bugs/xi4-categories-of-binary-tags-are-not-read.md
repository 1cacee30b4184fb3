# XI4: categories of binary tags are not read

**Found by** the model that tested the fixes to the inputs.

**How it showed.** pandas wrote tags of bytes as a category. The file was refused, with channels such as `b'ASH P (MW)'`.

**Cause.** `parquet_sheets` in `phasor/readers/binary_tables.py` casts only plain binary columns, and not dictionaries of them.

**Fix.** A dictionary of binary values is read as text too.

**Tests.** `test_wc8_xi4_` in `tests/phasor/readers/test_other_writers.py`.
