# YE3: COMTRADE's phase field parts one line

**Found by** the model that tested the third fixes to events and inputs.

**How it showed.** `Current A` to `Current C`, with their phases in the field too, became three lines of 300 MW. Blue was taken for phase B.

**Cause.** The fix of YA3 added the field to names whose own marks it did not know, so they were no longer alike.

**Fix.** The field is added only where names repeat, or where a station has no more than two phasors, and only if each has a phase among A, B and C or a pair of them.

**Cost.** Elsewhere the field is ignored, as in 0.7.0, except as the second fix of [YA3](ya3-comtrades-phase-field.md) says.

**Test.** `test_ye3_*` in `tests/phasor/readers/test_table_phases.py`.
