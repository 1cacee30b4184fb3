# AL9: an alarm of 0 MW stands for an area's swing of 400 MW

**Found by** the model that tested the fixes of AL1 to AL8. **Rank 1.** It breaks the promise that a swing that meets a rule raises its alarm, and
step 3 of the proof in `docs/alarms.md` that liars cannot hide one.

**Steps.** Run `up` with ten areas and f = 1. Area 2 swings by 6 mHz and 400 MW at 0.60 Hz. Area 1 swings by 6 mHz with steady
power, as a neighbour or a liar may. The only alarm says "at least 6.0 mHz, 0 MW", and so does the headline. If the power rises
later, an unconfirmed alarm rises for its growth, and clears while the 400 MW go on.

**Cause.** `Cover.tells` compares only mHz, although a size is mHz or MW. The text's "Unconfirmed, up to" and the rule for a
size that has doubled also go by mHz alone.

**Repeats.** Three of three, one with the later rise. With area 1 calm, the alarm says 400 MW. Release 0.5.0 has it too.

**Fix.** One function, `exceeds` in `gateway/alarms/rules.py`, compares sizes in mHz and in MW, and all three places use it. MW under the
noticeable size do not count. An alarm whose figures are a mode's has no MW, and counts with those that are confirmed of its swing.

**Tried or considered.** One figure for both, as a share of the large size, would still let "45 mHz, 0 MW" stand for 400 MW. To update an
unconfirmed alarm whenever either figure doubles would let a liar trade one for the other in every window. So the other must not have fallen, or the graver of the two must have doubled.

**Test.** `test_an_alarm_of_few_megawatts_*` in `tests/gateway/alarms/test_hidden.py`, and the tests of megawatts in `test_alarm_growth.py`.

**Cost.** An area whose power swings over four times as much as is confirmed has an unconfirmed alarm beside the confirmed one. That can be the source of a forced swing.
