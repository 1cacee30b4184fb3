# ES26: while a mode's damping fell, its alarm came up to 16 s later than in 0.5.0

**Found by** the model that fixed the alarms, and confirmed by the one that led the fixes. The fix of ES1 caused it.

**How it showed.** `bench alarms --areas 40 --grids 3 --minutes 2 --seed 300 --scenario unstable` gave its first alerts at 80, 78 and 70 s, in place of 64, 66 and 68 s.

**Cause.** A falling mode is withheld, and a withheld mode alarms by stricter rules than a published one. It needs five windows in place of three,
its whole range must be under 5% even if it is large, and it is an emergency only if it is large. With the check for a fall switched off, the alerts came at 64, 66 and 66 s.
The range was not at fault: its top was within 0.1 point of the interval that would have been published.

**Fix.** A mode that only a fall withholds has `falling_from_pct`, the votes' median within the box that the witness rule certifies. The alarm rules judge it
as they would have judged that figure. It is still not published as a damping, and it clears no alarm. A mode with any other objection has no such figure, so LI1 stays fixed.
Liars who help to claim a fall get only the alarm that the certified figure would have raised.

An escalation could also be worded from the last published figure, as in "emergency, damping 3.2%". It is now worded from evidence that raises an alarm.

| Grid | Alert in 0.5.0 | Before this fix | Now | Emergency in 0.5.0 | Before this fix | Now |
|---|---|---|---|---|---|---|
| 300 | 64 s | 80 s | 64 s | 104 s | 104 s | 104 s |
| 301 | 66 s | 78 s | 66 s | 100 s | 100 s | 94 s |
| 302 | 68 s | 70 s | 66 s | 82 s | 104 s | 78 s |
| 303 | 62 s | 64 s | 62 s | 86 s | 100 s | 82 s |
| 304 | 62 s | 62 s | 62 s | 72 s | 74 s | 70 s |
| 305 | 62 s | 66 s | 62 s | 82 s | 96 s | 80 s |

Grids 303 to 305 were first run after the rule was written. `--scenario default` raises no alarm on any of the six in two minutes. With or without this fix, grid 305 also raises an alert at 118 s
at 0.89 Hz, which is twice the frequency of its swing of 93 mHz.

**Considered and rejected.** Lowering the range's top would have broken its promise to hold the honest areas' estimate. Easing the rule for every `model_fails` would have let uncertified figures raise emergencies.

**Test.** `tests/alarms/test_falling.py`.

**Cost.** Withheld modes have one more field, which older records lack and older gateways ignore. Until both the coordinator and the gateway are upgraded, a withheld mode alarms by the stricter rules.
