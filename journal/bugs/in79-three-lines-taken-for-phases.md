# IN79: three lines were taken for one line's phases

**Found by** the third model that tested the clients and connectors.

**How it showed.** `Line 1` to `Line 3`, of 1,000, 700 and 300 A, gave one terminal, and a swing on the second was missed. Release 0.5.0 was right.

**Cause.** The fix of IN70 went by the angles alone. A bus's currents add up to zero, so three lines lean toward that pattern.

**Fix.** Three currents are phases only if they are also within 30% in size, or if each has a voltage of its own name.

**Test.** `test_in79_*` in `tests/phasor/readers/test_line_ends.py`.

**Cost.** The phases of a badly unbalanced line with one voltage count as three lines, as in 0.5.0. Three lines of one size that are 120° apart, and whose names differ in one letter, still count as one.
