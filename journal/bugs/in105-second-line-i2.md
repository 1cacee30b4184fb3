# IN105: a table's second line `I2` was dropped

**Found by** a model that tested the clients and connectors.

**How it showed.** All 21 windows were `quiet` in a swing of 60 MW.

**Cause.** Every `I2` was taken for a negative sequence.

**Fix.** It is a line unless it stands beside `I0`, or is under a tenth of `I1` and stands beside `V2`. `I1` to `I3` are checked for being one line's phases.

**Test.** `test_in105_*` in `tests/phasor/readers/test_headings.py`.

**Cost.** A negative sequence without `I0` or `V2` counts as a line with little power. Beside `I2` and `I3`, the first line's name now ends in `I1`.
