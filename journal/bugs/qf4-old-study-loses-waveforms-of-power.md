# QF4: an earlier study loses the waveforms of its files of power

**Found by** a model that opened studies of b56f6088 with both consoles, before the release.

**How it showed.** The area `other channels` of such a study gave no lines, and called that answer whole. So did the areas of lines that a signal map had not placed.

**Cause.** Format 1 does not list the final area of a file of powers alone. [The new grouping](../study-areas.md) left out such a line if it had no station.

**Fix.** Those lines get the study's areas by the rule that made it.

**Test.** `test_qf4_*` in `tests/study/test_same_as_one_run.py`.
