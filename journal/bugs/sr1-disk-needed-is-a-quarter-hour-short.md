# SR1: the disk that was said to be needed was 15 minutes short

**Found by** asking why [the soak](../soak.md) kept 35 minutes of samples with a retention of ten.

**How it showed.** `status` and `init` allowed for the retention and one hour, and a store keeps up to 75 minutes beyond it. That is 1% more by default, and 12% with a retention of one hour.

**Cause.** `SLACK_S` covered the hour in which a batch may be acknowledged. It left out the five minutes that a batch may span, and the ten of its slot.

**Fix.** It is derived from those three.

**Test.** `tests/archive/store/test_disk_needed.py`.
