# ES90: after an earlier fault, a ringdown over a faint tone was published again

**Found by** the model that tested the fix of [ES65](es65-ringdown-over-an-unread-tone.md). The code before that fix has it too.

**How it showed.** With one more fault 16 to 60 s before, ES65's own scene gave 6.6 ± 0.4% for a true 5.5%, and 2.5 ± 0.6% for 4.1%.

**Cause.** There were three.

1. `survey._may_hide_a_tone` ignores the areas' marks if the history has any tone near, even a doubtful one.
2. It also ignores them if a mode had rung there, however long ago that faded.
3. An area's marks end 28 s after the first fault, which can be in the middle of a second ringdown.

**Fix.** `certify/marks.py` keeps the marks of more than f areas for 28 s after they were last made, or until the swing is gone. Only a sure tone, or a mode that was still read to a point at the disturbance,
explains them away. A ringdown at a mark is withheld as `near_forced_tone`.

That is a last step, which changes no track and spares every mode whose box reaches under 3%. So the liars and one honest hum cannot use it against an emergency ([ES81](es81-planted-tone-takes-an-emergency.md)).
Widening `_may_hide_a_tone` itself was rejected for that reason, and was not built: it keeps a track from becoming `rung`, so a mode whose damping fell later might never be published.

In the tester's four recordings, no reading of 3% or more is published after the second fault. The table has that scene on ten new seeds, each with a first fault 10, 20, 30 and 60 s before. Each cell is now, then before.

| 40 recordings each | Figures after the second fault | Off by a point and outside their interval | Recordings with an emergency |
|---|---|---|---|
| 3 to 6%, no tone | 421; 421 | 0; 0 | 0; 0 |
| 3 to 6%, the tone | 120; 173 | 5; 6 | 1; 1 |
| 0.5 to 2.9%, the tone | 411; 417 | 3; 6 | 33; 33 |
| 0.5 to 2.9%, a hum in f + 1 areas | 381; 381 | 0; 0 | 32; 32 |
| A fall to 0.5%, the tone | 370; 384 | not counted | 31; 31 |
| A fall to 0.5%, the hum | 266; 275 | not counted | 22; 22 |

Every emergency rose in the same second. In three recordings it rose under another kind, `withheld` for `low_damping` or the reverse.

**Still open, as part of ES65.** Seven of the eight wrong figures that are left read 3.3% or less, and are spared on purpose. So is the 2.5% above. The eighth is 5.1 ± 0.7% for 3.6%. There the history
had a sure tone at three times its size, and took it to have stopped when the first ringdown fell below that. The areas mark a tone that has truly stopped in the same way.

**Tried.** At first a sure tone explained marks only within 0.05 Hz. That withheld two right readings of a mode beside one, and made its alert 2 s later, so the reach is 0.1 Hz.

**Test.** `test_an_earlier_swing_does_not_undo_the_marks_of_a_tone` and the next four, in `tests/estimator/detection/test_tone_history.py`.

**Cost.** A ringdown of 3 to 5% at a mark has a range in place of a figure, and one recording above lost its `low_damping` alert but kept the tone's. The liars and one honest area with a hum can bring that about too.
The report of `bench accuracy core --areas 40 --grids 40 --seed 9640000` is unchanged, and so are the modes, events and alarms of the ISO New England recording and the public contest's 13 cases. The solve's memory has two more fields, which 0.5.0 ignores.
