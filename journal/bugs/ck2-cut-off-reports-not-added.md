# CK2: a cut-off area's oldest reports were not added to their windows

**Found by** the promise rig's rule `swing-missing`, in one run of `full` at 8db99638 ([the check](../check-of-the-redesigns.md)). The same plan passed this rule at 37430588, and in the check of 0.6.0.

**How it showed.** Area 14 was cut off from 440 to 530 s, and swung at 23 mHz from 441 s. Its reports were added to the windows from 468 s on, within 2 s of the cut's end.
Eight windows, from 452 to 466 s, kept only its neighbours' 13 mHz, and no record listed the swing under `earlier_swings` by the run's end, about nine minutes later. This breaks P6, unless it was still to come.

**Cause.** It is not known. The ledger had stalled, and those of the windows that were read had been written as `missed_deadline` at 466 or 467 s. So the leader that wrote them may not revise them, or may not ask for reports that old.
In the run that passed, their revisions came 40 s after the cut's end, once the lead had probably changed again.

**Test.** There is none yet. Try a cut of 90 s, with a stall of the ledger 12 s into it, and no later change of leader.
