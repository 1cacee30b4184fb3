# SR1: the disk that is said to be needed is 15 minutes short

**Found by** asking why [the soak](../soak.md) kept 35 minutes of samples with a retention of ten.

**How it shows.** `status` and `init` allow for the retention and one hour. With a retention of an hour or more, a store keeps up to 75 minutes beyond it.
That is 1% more than `status` says by default, and 12% with a retention of one hour. A disk between the two sizes would fill without the early warning, and the store would then say that it is full.
This is worked out from the rule of expiry. No disk was filled.

**Cause.** `SLACK_S` covers the hour in which a batch may be acknowledged. It leaves out the five minutes that a batch may span, and the ten of its slot.

**The fix** is to derive it from those three. It also sizes the room for events and for areas with `pmus`, and was found too late to test that for 0.7.0.

**Test.** `tests/known/test_disk_needed.py`.
