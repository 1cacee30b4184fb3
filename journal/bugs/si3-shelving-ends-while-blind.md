# SI3: an alarm does not return if its shelving ends while the monitor is blind

**It is fixed.** It broke P6, and was what remained of [UW7](uw7-shelving-ends-a-low-damping.md).

**Found by** seed 5018 of [the simulation](../simulation.md).

**How it showed.** A forced swing's alert was shelved for 39 s. Meanwhile every area was cut off. When the shelving ended, the alert stayed away for the 35 s until the areas were heard again. Without the shelving it would have stayed up.

**Cause.** A shelved alarm returned if more than f of its witnesses were lost. Those were counted in the newest windows that saw the grid, and with no such window none was lost.

**Fix.** With no such window, it returns if the swing was there in the last 30 s that were seen.

**Test.** `test_si3_a_shelving_that_ends_while_the_monitor_is_blind_hides_no_swing` in `tests/alarms/test_evidence.py`.
