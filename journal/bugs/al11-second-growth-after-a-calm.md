# AL11: an area's swing that stops and grows again is not announced

**Found by** the model that tested the fixes of AL1 to AL8. **Rank 2.** It breaks the promise that an alarm must be acknowledged again if it starts
to grow, and is what the fix of AL3 leaves.

**Steps.** Run `up` with ten areas. Area 2's swing grows to 60 mHz and stops, and its alarm is acknowledged. After 30 s of calm it
grows again, past 170 mHz. The alarm is `updated` twice, and stays acknowledged.

**Cause.** `Minority._starts_to_grow` needs a claim of a steady swing between two growths. A calm has no claims, and the alarm
stays up for two minutes after the last.

**Repeats.** Two of two. With a steady 25 mHz in place of the calm, the alarm escalates. Release 0.5.0 has it too.

**Fix.** For an acknowledged alarm, 10 s in which the area was heard and did not grow end a growth, as a steady spell does. Windows that were missed, or in
which the area was silent, do not count, since the growth may have gone on in them.

**Tried or considered.** To announce it for an alarm that nobody has acknowledged let 40 liars log 411 changes in the decoys' test, whose limit is 336. That alarm is still calling, and is `updated` when its size doubles.

**Test.** `test_a_second_growth_after_a_calm_*` in `tests/alarms/test_growth.py`.

**Cost.** A swing that comes and goes must be acknowledged each time that it grows.
