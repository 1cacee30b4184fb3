# NJ7: a killed area or splitter lost the frames that it had just read

**Found by** a model that read [the journal](ad59-frames-lost-in-a-restart.md), where 1 of 12 kills had cost 2.0 s.

**How it showed.** We killed 12 areas of 30 PMUs 15 times each, on busy cores, within 0.2 s of a window's end. That is when an area reads and works. Of those 180 kills, 147 left a gap in the replay, of 66.6 s in all. No such frame had been acknowledged.

**Cause.** From a read until the next shipment, frames were only in the process's memory.

**Fix.** Each read of a TCP connection is at once copied to a file in memory that the supervisor holds (`system/recent_reads.py`). It keeps at least the last second of reading. The next process decodes those bytes ahead of what the old connection still holds. An area leaves out the frames that a new splitter so repeats.

With that, 11 of 180 such kills left a gap, of 6.6 s in all. Gaps that we traced in orderly restarts began as the old connection was closed, a second after the start, when a busy process had no frames on the new one yet. It now stays open until then, if the device has answered. On new seeds, 3 of 180 kills then left a gap, of 1.3 s in all, and none of 120 orderly restarts did.

**What is left.** A kill between the read and its copy still loses that read. If the new connection gets no answer for a second, the old one is closed, since the device may serve only one. Streams over UDP have no such cover.

**Test.** `test_nj7_*` in `tests/system/test_locker.py` and `tests/nodes/test_repeated_reads.py`.

**Cost.** Two or three system calls for each read, and memory for about 4 s of an area's frames. After a kill, up to 4 s of frames are stored twice, and a replay gives them once.
