# LS1: stores that had filled never emptied again

**Found by** the model that tested the stores.

**How it showed.** A day after an outage of 10 h, disks of 1.6 times the stated need filled. Nothing expired from then on, and the areas dropped their samples.

**Cause.** Only acknowledged samples aged the old ones, and a full store acknowledges none. A backlog stays for a retention after its acknowledgement, which the stated need left out.

**Fix.** A store notes the times of the samples that it turns away for lack of room, and counts them beside the acknowledged ones. That is the same evidence, the stamps of more than f areas, so no stop, clock or liar adds to it.
The notes are in the file `turned-away`, and in memory if the disk takes nothing. The need that `status` gives now includes a backlog, so it warns a day ahead.

We did not count the store's own running time. It rests on one machine's counter, and goes on while every sensor is silent.

**Test.** `test_ls1_*` in `tests/archive/store/test_expiry.py`.

**Cost.** A disk with no room for a backlog still fills a day later, for up to as long as the outage lasted. New samples wait on the areas' disks meanwhile.
