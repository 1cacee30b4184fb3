# IN21: a forced swing's onset is certified as a ringdown

**Found by** the model that tried files as a user would make them.

**How it shows.** With few areas, the onset of a forced swing can be certified as a heavily damped ringdown. With six areas it happens in 2 of 60 draws of the noise, and the test uses one of those. In 0.5.0 it was 4, and none with twelve areas.

**Cause.** It was not traced. The areas' fits seem to describe the tone's growth by a heavily damped mode.

**Open.** No fix has been tried.

**Test.** `test_in21_*` in `tests/known/test_recordings.py`, which is expected to fail.
