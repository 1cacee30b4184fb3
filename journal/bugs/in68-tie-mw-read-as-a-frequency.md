# IN68: a column headed `Tie MW` was read as a frequency

**Found by** the model that tested the third set of fixes to the readers.

**How it showed.** A power near 50 MW became a station, and raised a false emergency.

**Cause.** `MW` after a space was weak evidence, as `VA` is in `Richmond VA`, so the values overruled it. The check for a far column compared extremes, which noise brings near.

**Fix.** `MW` and `Mvar` count as units wherever they name the quantity. A column that moves by over 0.1 Hz more than the others from row to row is judged by its median.

**Test.** `test_in68_*` in `tests/phasor/readers/test_doubtful_tables.py`.

**Cost.** A station whose bare name has the word `MW` needs `(Hz)` in its heading.
