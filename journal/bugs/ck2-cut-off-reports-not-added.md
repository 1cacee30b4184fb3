# CK2: a cut-off area's oldest reports were not added to their windows

**Found by** the promise rig's rule `swing-missing`, in one run of `full` at 8db99638 ([the check](../check-of-the-redesigns.md)). The same plan passed this rule at 37430588, and in the check of 0.6.0.

**How it showed.** Area 14 was cut off from 440 to 530 s, and swung at 23 mHz from 441 s. Its reports were added to the windows from 468 s on, within 2 s of the cut's end.
Eight windows, from 452 to 466 s, kept only its neighbours' 13 mHz, and no record listed the swing under `earlier_swings` by the run's end, about nine minutes later. This breaks P6, unless it was still to come.

**Cause.** It is [TM24](tm24-urgent-sealing-ends-revisions.md). The rig's ledger has a quota of 16 MiB. The ledger lost its quorum at 536 s, before the older windows had their revisions.
Once it was back, a keeper sealed records 74 to 428 urgently, from 563 to 565 s. Record 428 is the window at 466 s, the last that lacks the swing.
Nothing told the area, so it would have listed the swing only at 1,112 s, after the run's end.

Our first guesses were spent turns, and a fault in the read of old windows. Twelve simulated variants missed it, as none sealed anything.

**Fix.** [The leader turns such a report away](../one-late-route.md), and the next record lists it.

**Test.** `test_ck2_*` in `tests/protocol/test_owed.py`.
