# ST50: a kill just after a doubt lost the whole wait's frames

**Found by** the tester of the sample archive, a model.

**How it showed.** A PMU's frames had waited 32 s under a raised bit when its configuration showed a second change. The area was killed within a second, and they were in no replay. None had been acknowledged.

**Cause.** The `unshipped` file left out frames with no configuration, which doubted frames are, and the next process skipped all quarantined frames in it.

**Fix.** The file has all frames that are only in memory, and the next process stores them all. It cannot know which were stored already, so a quarantined replay gives a frame of one stream and arrival only once.

**Test.** `test_st50_*` in `tests/archive/test_unshipped.py`.

**Cost.** After a restart, frames that had waited briefly for a configuration may be stored as quarantined although they were then stored as usual. A replay of that span names their stream, but lacks nothing.
