# YM1 to YM3: ambient figures that are dated minutes early

**Found by** the model that tested the third ambient fixes.

**How they showed.** A warning of 0.24 to 2.52% was dated 268 s before its fall, when the truth was 10% (YM1). A gateway of 0.7.0 took none of 1,010 steady figures for current (YM2). With made-up records, an older safe ringdown hid a newer ambient warning (YM3).

**Cause.** A fix of JE4 [dated each figure where later samples bore it out](../ambient-dates.md), and other rules go by that date.

**Fix.** It is undone.

**Cost.** None that an operator would see.

**Test.** `test_xm2_*` and `test_a_figure_is_dated_before_a_gap_that_still_lasts` in `tests/estimator/ambient/test_present.py` check `describes_until` again.
