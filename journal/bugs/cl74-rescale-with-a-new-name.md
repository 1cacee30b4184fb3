# CL74: a rescale with a new name was stored wrongly if the station then gained a phasor

**Found by** a model that tested live streams after the fix of CL58.

**How it showed.** Ten seconds were acknowledged with the old scale. The device had no change counts, and its bit was up.

**Cause.** A station with a new size was looked up by its name. Under a new name it was not found, and was compared with itself.

**Fix.** A station whose name is gone is compared with the one that has its IDCODE and a new name.

**Test.** `test_cl43_*` in `tests/archive/test_second_changes.py`.
