# NJ46: a new alarm takes its size from undecided areas

**Found by** [the simulation](../simulation.md). Areas that call a swing only `oscillating` give its alarm's first size. That can overstate a tone that begins under a ringdown. They do not give its level.

**Cause.** `_with_undecided` does so on purpose, since the first areas to be sure are often not those where the swing is largest.

**Open.** Give the two sizes apart.

**Test.** `test_nj46_*` in `tests/known/test_alarms_and_calls.py`.
