# IN142: the status of a line that trips had its file refused

**Found by** the model that tested the second fixes of the inputs. IN98's fix caused it.

**How it showed.** `Ash Line1 Status` went from 1 to 0 beside `Ash Line1 MW`, and `analyze` asked what 1 means.

**Cause.** The refusal of a status with only 0 and 1 counted the flags of lines too, where such a column says whether the line is in service.

**Fix.** Only the flags of a station's frequency and angle count.

**Test.** `test_in142_*` in `tests/phasor/readers/test_plain_tables.py`.

**Cost.** A line's `Status` of 0 and 1 that does mean validity is ignored, as in 0.5.0. Headed `Valid`, it is heeded.
