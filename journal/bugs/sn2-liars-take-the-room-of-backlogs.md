# SN2: liars take the room that backlogs will need

**Found by** a model that tested the loans of room, from the code. The model that fixed the stores reproduced it on one store's disk, with a simulated clock.

**How it showed.** Honest areas sent a backlog of five hours, under a retention of eight, and two liars of 20 areas flooded the store. A retention later, the honest areas were refused for three to four hours, although the disk had four times their usual need. Their samples waited, and none was lost.

**Cause.** `StoreDisk._lend` kept room for a retention of each smaller area's samples, but a backlog stays for longer.

**Fix.** If the areas' rates are more than the disk can hold, each need includes the time for which that area's backlog stays.

**Tried.** Including it always made an honest large area bear the whole shortage of a tight disk, until its samples were too old to store. Each row is one run of 125 steps of ten minutes. It counts the refusals of honest areas' new batches.

| Case | Before | Always included | Kept |
|---|---|---|---|
| Two liars, 18 backlogs, 4 times the need | 408 | 0 | 0 |
| Two liars, 9 backlogs, 4 times the need | 149 | 0 | 0 |
| Two liars, 18 backlogs, twice the need | 406 | 163 | 163 |
| One area 50 times as large, 20 backlogs, 1.25 times the need | 22 | 58 | 22 |
| The same area, the others' 19 backlogs, 1.15 times the need | 43 | 82, and 4 lost | 43 |

Liars still have their own shares, which the third row shows. One that sends no more than the disk can hold cannot be told from a large area.

**Test.** `test_sn2_*` in `tests/archive/store/test_shares.py`.

**Cost.** On a disk that is too small even without backlogs, the largest area is refused sooner after an outage.
