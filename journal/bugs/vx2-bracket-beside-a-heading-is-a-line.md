# VX2: bracket beside a heading is a line

**It is fixed.** A power's bracket must hold a unit, name a line, or say `actual` or `measured`. Any other leaves the column out, named and counted as unwatched. `tests/phasor/test_assumptions.py` shows it. The rest of this page is its history.

**Found by** the model that tested the second fixes.

**How it shows.** A column such as `Ash MW (target)` beside `Ash MW` is read as a line, and can give a false swing.

**Cause.** OU1's fix takes any bracket after MW for a name, except a closed list of words.

**Fix.** It is partly fixed. Beside the plain heading, a bracket is a line only if it names a station, begins with `to`, ends in a word for equipment such as `line 2` or `unit B`, or is a short mark such as `G1`. At first any bracket that ended in a number passed, as `(target 1)` did, and so did `(tie schedule)` and `(from SCADA)`. Any other such column is left out, and a warning says how a map can have it read.

**Rejected.** A refusal would stop files that 0.7.0 read rightly.

**Test.** `test_vx2_` in `tests/phasor/readers/test_brackets.py`, and for the open part in `tests/known/test_inputs.py`.

**Cost.** `Ash MW (North)` or `Ash MW (North 2)` beside `Ash MW` needs a map.

**Still open.** With no plain heading beside it, any bracket passes for a line. `(actual)` and `(target)` have the form of `(North)` and `(South)`, so only a longer list of words could tell them apart, or a refusal of both.
