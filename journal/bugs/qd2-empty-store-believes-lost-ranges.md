# QD2: a store with an empty disk believes ranges that a restore has lost

**Found by** a model that tried to break the fix of [NO7](no7-restore-beside-running-areas.md), with the manual's commands as separate processes.

**How it showed.** The areas ran on through a restore, and `acknowledged` rightly left out the 22 s that were lost. One machine then came back with an empty disk. After that the 22 s were listed as acknowledged, their replay failed, and so did both backups that were tried. With that machine's disk kept, none of this happened.

**Cause.** Only a store that `restore` had filled knew the time of the restore. Any other believed the ranges that an area repeated to it, and the restored stores then copied those from it. An area repeats the ranges of its last 40 batches, so the store must start before the area has sent that many more. A machine on which `restore` was never run should do the same.

**Fix.** The stores now tell one another the time of the newest restore, and each notes it on its disk. Any disk may be empty or old. So until a store has heard the others, it puts off an area's ranges from before its own start, except where that area has since sent it the batch. It then judges them by the time of the restore.

We weighed dropping those ranges for good. But with no restore, they are what shows the loss when all of an area's stores have lost their disks. A store of b56f6088 neither tells nor hears that time, so the bug ends once all stores are upgraded.

**Test.** `tests/cluster/test_empty_store_after_a_restore.py`.
