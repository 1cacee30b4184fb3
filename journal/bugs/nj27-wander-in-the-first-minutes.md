# NJ27: in an area's first minutes, calm wander is not called quiet

**Open.** It is what remains of [GO3](go3-wander-is-a-disturbance.md).

**How it shows.** In a calm grid's first two minutes, some windows say `too_uncertain`, `unmeasured_swing` or `disturbance_in_progress`.

**Cause.** The area has not yet learned its ambient level.

**Not tried.** Starting that level from a prior, or from the disk.

**Test.** `tests/known/test_first_minutes.py`.
