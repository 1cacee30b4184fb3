# WC10: a Parquet column of lists ends in a traceback

**Found by** the model that tested the clients and connectors.

**How it shows.** An ordinary table had one further column, `digitals`, with a list in each row. `analyze` ended in a `ValueError`, and did not name the column or leave it out.

**Cause.** `_as_text` in `phasor/readers/binary_tables.py` takes the truth of `pd.isna(cell)`, which is an array for a list.

**Fix.** A list is not taken for a missing value. Its column holds no numbers, and is left out.

**Test.** `test_wc10_` in `tests/phasor/readers/test_other_writers.py`.

**Cost.** None was measured.
