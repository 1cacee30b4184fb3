# AL10: the size of a past ringdown hides an area's new swing

**Found by** the model that tested the fixes of AL1 to AL8. **Rank 1.** It breaks the promise that a swing that meets a rule raises its alarm.
`docs/alarms.md` says that an area that swings over four times as much as is confirmed has an alarm of its own.

**Steps.** Run `up` with ten honest areas. All ring down from 150 mHz at 0.60 Hz and 2.5%. Acknowledge `low_damping`. Once the
grid is calm, area 2 swings steadily by 60 mHz at 0.64 Hz. No event is logged, and the only alarm shows 2 to 4 mHz.

**Cause.** `Judge.next_event` makes a `Cover` of the alarm as it was logged, beside one of its newest figures, and either is
enough. A size that falls is not logged. So the 150 mHz stand for up to 600 mHz within 0.05 Hz for as long as the alarm is up,
which is half an hour on a calm grid.

**Repeats.** Three of three. Without the ringdown, area 2 raises an alert. Release 0.5.0 has it too.

**Open.** No fix has been tried. The test is `test_al10_*` in `tests/known/test_alarms_after_fixes.py`.
