# ST61: a store that starts with its clock ahead keeps samples too long

**Found by** the promises' rig, as `never-expired`, with a retention of a few minutes.

**Cause.** Until it hears the others, such a store notes every acknowledgement as a [backlog](../expiry.md). The others brought each note back to the present, but kept it.
A note takes in the file before its own, so that file stayed for at least ten more minutes.

**Fix.** A note is dropped if its samples prove to be timely.

**Test.** `test_st61_*` in `tests/archive/store/test_expiry.py`.
