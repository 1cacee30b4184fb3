# NH4: the governors' common motion is certified as a mode

**Fixed.** **Found by** a model, on a generator that stays held back. That generator was not run again.

**How it showed.** A mode of about 0.11 Hz and 12 to 19% was certified, where the grid had only a common mode of 0.065 Hz and 60%.

**Cause.** A trace is the change of frequency, which weakens slow motion. So the common mode's flank becomes a broad peak, and all areas agree on it. A vote sees only three traces, and cannot tell that the whole grid is in phase.

**Fix.** A peak under 0.15 Hz and over 10% is neither certified nor listed if all but f areas are within 30° of one phase.
On 120 new grids with such a motion, three had a false figure and six more a false range. Now one has a range, at 0.152 Hz.

**Cost.** A true mode that is so slow and so well damped is lost, if all the PMUs lie on one side of it.

**Test.** `tests/estimator/ambient/test_common_motion.py`.
