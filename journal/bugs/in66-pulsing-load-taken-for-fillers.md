# IN66: a pulsing load was taken for lost samples

**Found by** the model that tested the third set of fixes to the readers.

**How it showed.** A load that switched between 110 MW and a steady 12 MW, in a file with rounded powers, got no notice. Release 0.5.0 raised an emergency.

**Cause.** The fix for IN23 took any value as a filler if the signal jumped to it and rested there. A rounded power does that.

**Fix.** Outside frequencies, only stock values may be fillers: 0, −1, nines, the limits of integers, and values under −1,000 or over 10,000 that are out of proportion. The same list was tried for frequencies, and let a stuck value of 60.6 Hz through in the seeded mix, so there any value still counts.

**Test.** `test_in66_*` in `tests/phasor/readers/test_doubtful_tables.py`.

**Cost.** A power whose filler is an everyday number, such as 123, keeps it. A load that rests on exactly 0 MW is still taken as lost, with a warning, since a lost sample is written in just that way (IN47). Live streams do the same if the Mvar are 0 too.
