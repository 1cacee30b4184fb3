# AL14: a tone takes over the alarm of a swing whose areas are silent

**Found by** the model that tested the second set of fixes to the alarms, as a lead from the code. It was shown in a unit test only.

**How it showed.** Three areas had an alarm at 0.61 Hz, and fell silent. A tone that was certified at 0.566 Hz in other areas took that alarm over, so nothing told of the first swing any more.

**Cause.** `_is_placed_by` in `alarms/judge.py` took notices that had stopped for a swing that had stopped.

**Fix.** A tone takes an alarm over only if none of its witnesses is silent, or more than f of them are heard.

**Test.** `test_a_tone_does_not_take_over_the_alarm_of_areas_that_fell_silent` in `tests/alarms/test_one_swing.py`.

**Cost.** A tone whose first, rough witnesses fall silent has two alarms until they are heard again.
