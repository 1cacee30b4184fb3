# VX2: bracket beside a heading is a line

**Found by** the model that tested the second fixes.

**How it shows.** A column such as `Ash MW (target)` beside `Ash MW` is read as a line, and can give a false swing.

**Cause.** OU1's fix takes any bracket after MW for a name, except a closed list of words.

**Fix.** It is partly fixed. Beside the plain heading, a bracket is a line only if it names a station, speaks of a line, or ends in a number or a letter. Any other such column is left out, and a warning says how a map can have it read.

**Rejected.** A refusal would stop files that 0.7.0 read rightly.

**Test.** `test_vx2_` in `tests/phasor/test_brackets.py`, and for the open part in `tests/known/test_inputs.py`.

**Cost.** `Ash MW (North)` beside `Ash MW` needs a map. A bracket such as `(target 1)`, or one with no plain heading beside it, still passes for a line.
