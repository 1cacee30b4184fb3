# IN83: overlapping exports with other lines counted as twice the stations

**Found by** the third model that tested the clients and connectors.

**How it showed.** With the MW columns in another order, six stations gave twelve areas. Release 0.5.0 was right.

**Cause.** The fix of IN5 parted two sensors whose lists of lines differed.

**Fix.** That of [IN78](in78-second-export-loses-its-power.md).

**Test.** The overlapping cases of `test_in78_*` in `tests/phasor/readers/test_line_ends.py`.

**Cost.** Two stations of one name whose frequencies agree throughout their overlap count as one, with the lines of both.
