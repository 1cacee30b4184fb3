# QD2: a store with an empty disk believes ranges that a restore has lost

**Found by** a model that tried to break the fix of [NO7](no7-restore-beside-running-areas.md), with the manual's commands as separate processes.

**How it showed.** The areas ran on through a restore, and `acknowledged` rightly left out the 22 s that were lost. One machine then came back with an empty disk. After that the 22 s were listed as acknowledged, their replay failed, and so did both backups that were tried. With that machine's disk kept, none of this happened.

**Cause.** Only a store that `restore` has filled knows the time of the restore. Any other believes the ranges that an area repeats to it, and the restored stores then copy those from it. An area repeats the ranges of its last 40 batches, so the store must start before the area has sent that many more. A machine on which `restore` was never run should do the same.

**Still open.** No fix was tried, for lack of time. The stores could tell one another the time of the newest restore, and a new store could put off an area's older ranges until it has heard them. A new store could also doubt all ranges from before its own start. But those ranges are what shows the loss when all of an area's stores have lost their disks. An area that is restarted during the restore has nothing to repeat.

**Test.** `test_qd2_*` in `tests/known/test_empty_store_after_a_restore.py`, which is expected to fail with the empty disk.
