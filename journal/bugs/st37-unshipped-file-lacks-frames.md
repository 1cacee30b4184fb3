# ST37: the `unshipped` file lacked frames that were only in memory

**Found by** a model that tested earlier fixes, as a lead. The model that worked on it reproduced it in a test.

**How it showed.** Of 129 frames that an area had read and no store had, none was in the file, so a kill would have lost them.

**Cause.** The file got only the frames that waited to be packed. It missed those that the packer held for a slower stream, batches that no link had taken and that were not on the spool yet, and frames that came during a slow write.

**Fix.** All of those are written, and a write that had to be skipped is made 50 ms later.

**Test.** `test_st37_*` and the next in `tests/archive/test_unshipped.py`.

**Cost.** An area whose streams are up to 0.8 s apart makes one more write in each window. [AD59](ad59-frames-lost-in-a-restart.md) measured 0.26 ms for one.
