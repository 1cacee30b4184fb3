# SI6: an alarm about a swing that few areas saw did not return from a shelving

**It is fixed.** It broke the manual's promise that an alarm rises again unless it would have cleared, and was what remained of [SI3](si3-shelving-ends-while-blind.md).

**Found by** a model that read the alarms' log of seed 336729810 of [the simulation](../simulation.md), while it traced another breach. The checker did not notice it, since no area had frames then.

**How it showed.** Two areas of four confirmed a limit cycle, in windows that said `too_few_areas`. Then all frames were lost, and an operator shelved the alarm for 4 s. It stayed away for the next minute of blindness. Without the shelving it would have stayed up.

**Cause.** The hold looked for the swing only in the last 15 windows that saw the whole grid, and those were from before it began.

**Fix.** Windows that see only part of the grid still use none of the hold, but a swing in them counts. So such an alarm also gets its whole hold after a gap, where three calm windows used to clear it.

**Test.** `test_a_swing_that_few_areas_saw_returns_*` in `tests/alarms/test_evidence.py`.
