# IN17: a table with an index of two levels crashed

**Found by** the trials of files as a user would make them, by a model.

**How it showed.** A DataFrame or Parquet file that was indexed by time and station ended in an `IndexError`.

**Cause.** All levels were given one name.

**Fix.** Each level becomes a column, by the change for IN4. The levels of a column's name are joined, and a keyword of the wrong type raises `UserError`.

**Test.** `test_an_index_of_time_and_station` in `tests/phasor/readers/test_mixed_forms.py`, and the last two tests in `tests/phasor/readers/test_guesses.py`.

**Cost.** None.
