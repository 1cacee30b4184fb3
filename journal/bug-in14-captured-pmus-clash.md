# IN14: captured PMUs with one address and IDCODE clash

**Found by** the model that tried files as a user would make them.

**How it shows.** Captured PMUs with the same address and IDCODE destroy each other's samples.

**Cause.** A sender is named by its address alone, and has one decoder for each IDCODE.

**Open.** No fix has been tried.

**Test.** `test_in14_*` in `tests/known/test_recordings.py`, which is expected to fail.
