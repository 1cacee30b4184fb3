# AL10: the size of a past ringdown hides an area's new swing

**Found by** the model that tested the fixes of AL1 to AL8. **Rank 1.** It breaks the promise that a swing that meets a rule raises its alarm.
`docs/alarms.md` says that an area that swings over four times as much as is confirmed has an alarm of its own.

**Steps.** Run `up` with ten honest areas. All ring down from 150 mHz at 0.60 Hz and 2.5%. Acknowledge `low_damping`. Once the
grid is calm, area 2 swings steadily by 60 mHz at 0.64 Hz. No event is logged, and the only alarm shows 2 to 4 mHz.

**Cause.** `Judge.next_event` makes a `Cover` of the alarm as it was logged, beside one of its newest figures, and either is
enough. A size that falls is not logged. So the 150 mHz stand for up to 600 mHz within 0.05 Hz for as long as the alarm is up,
which is half an hour on a calm grid.

**Repeats.** Three of three. Without the ringdown, area 2 raises an alert. Release 0.5.0 has it too.

**Fix.** An alarm counts with no more than the largest size that was confirmed at its frequency from 30 s before the claim's window on. That also ends
two neighbours: a ringdown whose last reading was still large, and a steady swing that has shrunk since its alarm was logged.

**Tried or considered.** The newest figures alone would not do, as those of `low_damping` are a past reading too. The 30 s go by each claim's own window, or a liar's late report could bring the old size back.

**Test.** `test_a_ringdown_that_is_over_*` and `test_a_swing_that_has_shrunk_*` in `tests/gateway/alarms/test_hidden.py`.

**Cost.** While `low_damping` is up on a calm grid, a swing that too few areas see to confirm it raises an unconfirmed alarm beside it.
A swing that begins within 30 s of the ringdown can wait until those have passed. In the run of `up` above, its alert came 18 s after its first warning.
