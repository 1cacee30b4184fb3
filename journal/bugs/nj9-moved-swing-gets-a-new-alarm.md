# NJ9: a swing whose frequency is misread gets a new alarm

**Found by** [the simulation](../simulation.md). A short circuit moved a steady swing's reading by 0.03 Hz. Its alarm cleared, and an unacknowledged one rose in the same second.

**Cause.** An alarm follows its swing only in small steps of frequency.

**Open.** Hand the alarm over, with its acknowledgement.

**Test.** `test_nj9_*` in `tests/known/test_alarms_and_calls.py`.
