# JS21: a large area's samples were refused while the disk had room

**Found by** a model that read the journal and the manual for admitted flaws, and tried them.

**How it showed.** With no `pmus`, one area of twelve was refused while 46% of each disk was free.

**Cause.** An area got four equal shares, whatever the others needed.

**Fix.** An area may borrow the free room that no smaller area is going to need, by each one's measured rate. A liar can so get ahead of an area only by taking less than it.
An area's need goes by its fullest slot, so one that is cut off keeps its room. One that has sent nothing counts as the median area, and as at most an equal share.
[The earlier design](../limits-of-an-area.md#the-room) feared liars that start in turn. As much room as has been lent is therefore also kept from the larger areas that are still within their shares.

We first kept a tenth of the disk from every borrower. A second liar took that tenth within its own share, and the largest honest area was then refused. Now each area leaves a fifth of its own need, so a flood leaves the most.

**Test.** `tests/archive/store/test_shares.py`: on a disk of 1.25 times the samples, an area of 10 or 150 times the others' size is never refused.

**The first case still fails, and should.** Its disks have 24 MiB, and a day of its eleven small areas alone needs several times that. The room that it sees as free is theirs.
A store cannot tell its large area from a liar that fills the disk in five minutes, so any rule that passes it lets one liar stop all storing. `status` says there that the disk is too small.

**Cost.** One liar can now fill the room that nobody is seen to need, apart from a fifth of the disk. Liars can also still keep a large area to its four shares, by seeming a little smaller. Only `pmus` prevents those.
