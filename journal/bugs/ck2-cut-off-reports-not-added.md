# CK2: a cut-off area's oldest reports were not added to their windows

**Found by** the promise rig's rule `swing-missing`, in one run of `full` at 8db99638 ([the check](../check-of-the-redesigns.md)). The same plan passed this rule at 37430588, and in the check of 0.6.0.

**How it showed.** Area 14 was cut off from 440 to 530 s, and swung at 23 mHz from 441 s. Its reports were added to the windows from 468 s on, within 2 s of the cut's end.
Eight windows, from 452 to 466 s, kept only its neighbours' 13 mHz, and no record listed the swing under `earlier_swings` by the run's end, about nine minutes later. This breaks P6, unless it was still to come.

**Cause.** It is not known. The history shows this much:

- The eight windows have only version 1, and list the area as silent. So they had not used up their turns, which was our first guess. No record has `gap_after`.
- After the cut, the leader revised the recent windows from 468 s on, four to an append. The ledger lost its quorum at 536 s, before the older ones had their turn.
- The next leader, from 562 s, revised the windows at 484 and 488 s, which were old by then. Its first read of old windows would have covered 468 to 498 s. Nothing from the read before that span ever came, although it led for 70 s.

So either the second read of old windows (`Background.unread_old`) was not made or gave nothing, or no coordinator had the area's reports from before 468 s.

**Test.** There is none yet. Twelve variants in the protocol's simulation all recorded the swing: a cut of 90 s, with or without a stall of the ledger 12 s into it,
and a crash of the leader or a loss of the quorum just after its end. That points at what the simulation leaves out, such as `_read_unsealed` on a real ledger. Try it next on a real cluster, logging each read of old windows and each hand-over.
