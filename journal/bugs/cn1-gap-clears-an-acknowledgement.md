# CN1: a gap renames a growing swing, and clears its acknowledgement

**Found by** the model that tried the console as an operator would.

**How it showed.** In `unstable`, a gap of 10 s renames an acknowledged "Growing oscillation" as "Sustained". It then escalates, and must be acknowledged again. The damping is −1% throughout.

**Cause.** Windows with a gap give `sustained`, and `_is_new_danger` in `alarms/judge.py` takes the return to `growing` as new.

**Fix.** An alarm that says `growing` is renamed `sustained` only after 15 windows that saw the grid and showed no growth. A higher level, a new source or four times the size is told at once.

**Tried or considered.** The records do not say that a window holds a gap, and a fault hides growth in the same way. So the rule cannot be kept to gaps.

**Test.** `test_a_growing_swing_stays_acknowledged_*` in `tests/events/test_scenarios.py`, and the tests of growth in `tests/alarms/test_one_swing.py`.

**Cost.** A limit cycle is called growing for about 26 s longer. Meanwhile its newest figures are shown, but a size that doubles is not posted. Growth that paused for under 30 s needed no new acknowledgement, which was [AL26](al26-growth-after-a-plateau.md).
