# IN5: overlapping files count a station twice, or mix two

**Found by** the model that tried files as a user would make them.

**How it shows.** Files that overlap in time can count a station twice, or mix two stations of one name into modes that do not exist.

**Cause.** `phasor/recording.py` decides by the share of time that overlaps, never compares values, and takes the larger of two.

**Open.** No fix has been tried.

**Test.** `test_in5_*` in `tests/known/test_recordings.py`, which is expected to fail.
