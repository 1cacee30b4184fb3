# IN47: a load that rests on exactly 0 MW is taken for lost samples (open)

**Found by** the model that fixed IN66, as what that fix leaves.

**How it shows.** A load that is switched between 110 MW and exactly 0 loses its samples at 0, so its swing gets no notice. A warning names the column and the value.

**Cause.** The fix for IN23 takes a run of zeros that a signal jumps into and out of as fillers.

**What was tried.** Asking that the station's other columns stop too does not tell the two apart. The outages of IN23 and IN69 fill only the MW with zeros, and those of IN23 come at even intervals. So one file can mean either, and keeping the zeros brings back their false oscillations.

**Test.** `test_a_load_that_is_switched_off_and_on` in `tests/known/test_recordings.py`, which is expected to fail.
