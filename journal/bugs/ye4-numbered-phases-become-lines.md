# YE4: a table's numbered phases become three lines

**Found by** the model that tested the third fixes to events and inputs.

**How it showed.** `I1` to `I3` beside `VA` to `VC`, with one 30% smaller, gave 42 Mvar for 15. Balanced ones under 10 A were parted too.

**Cause.** The fix of YA5 made numbered currents lines wherever the streams' rule gave no verdict.

**Fix.** It is that of [YE2](ye2-a-tables-line-b-is-dropped.md).

**Cost.** None.

**Test.** `test_ye4_*` in `tests/phasor/readers/test_table_phases.py`.
