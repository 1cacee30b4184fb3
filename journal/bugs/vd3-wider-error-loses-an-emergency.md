# VD3: a wider error lost a true emergency

**Found by** the model that tested the fixes of damping.

**How it showed.** After a true fall to 2.5%, 1 of 22 emergencies stayed an alert.

**Cause.** A partial fix of CO14 widened each reading that sank under earlier ones.

**Fix.** That was undone. It had removed only 12 of 53 wrong readings.

**Test.** `test_vd3_…` in `tests/estimator/test_alarms_of_recordings.py`.

**Cost.** Those readings are back.
