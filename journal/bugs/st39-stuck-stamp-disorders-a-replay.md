# ST39: a stream with a stuck stamp put the others out of order in a large replay

**Found by** a model that tested earlier fixes, as a lead. The model that worked on it reproduced it in a test.

**How it showed.** One stream's stamp stood still, another's frames came up to a second out of order, and a minute did not fit in memory. The replay gave the sound stream's frames out of order.

**Cause.** Every batch started at the stuck time, so no frame was ever known to be in its place. When too many waited, `Sorter` gave them all out.

**Fix.** It gives out only the earliest, and keeps the latest 96 MiB.

**Test.** `test_st39_*` in `tests/archive/test_whole_replays.py`.

**Cost.** None was found. Memory is bounded, so a frame that is stored over 96 MiB of frames too late in such a minute still comes late. Tables and `analyze` sort the frames themselves.
