# IN7: power uses the wrong phasor

**Found by** the model that tried files as a user would make them.

**How it shows.** Power can use the wrong phasor if a table has several phases or sequences.

**Cause.** A station gets the first voltage and the first angle that the reader meets, and labels such as `va1_m` are misread.

**Open.** No fix has been tried.

**Test.** `test_in7_*` in `tests/known/test_recordings.py`, which is expected to fail.
