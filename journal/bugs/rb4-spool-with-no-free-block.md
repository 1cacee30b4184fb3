# RB4: on a disk with no free block, a spool cannot make room

**Found by** the model that checked clients' requests against the promises.

**How it showed.** The stores were away, and another program filled the area's disk. After 20 s its service was restarted. The old backlog was kept, and nearly all of those newest 20 s were lost, with no word of a drop. Release 0.7.0 dropped the oldest samples, named them, and kept the newest.

**Cause.** Since the fix of DR10, `BatchSpool.save` writes the gap to a new file before it deletes anything. That write fails, so nothing is ever freed, and new batches stay in memory. The restart then loses them silently, as in [RA3](ra3-spool-out-of-inodes.md).

**Fix.** If the list of gaps cannot be written for lack of room, the drop is first noted in the name of an empty file that was made at the start. The spool then deletes those batches and two more, and writes the list. So a kill still hides no drop.

**Test.** `test_rb4_*` in `tests/archive/test_spool_files.py`.

**Cost.** Two more of the oldest batches are dropped on such a disk.
