# NS4 and NS5: a replay of a large pair repeated frames, or failed

**Found by** a model that tested areas of 1,000 and 2,000 PMUs with standbys.

**How it showed.** After a cut of 40 s, a minute of 1,000 PMUs gave 47,485 frames for 36,000, out of order, and the replay exited with 0. It could also miss seconds in which the halves differed (NS4). With 2,000 PMUs and no fault, it said that the area had "stored over 8 GiB for one minute" (NS5).

**Cause.** The reader fetched and unpacked a source again for each batch that echoed it, and counted it each time towards the budget that bounds a liar's minute. Past a quarter of that budget, it reads in the order of storing, so that a liar cannot bury older samples. `Sorter` could not hold enough to sort that, and gave frames out too soon. Nothing checked the result.

**Fix.** A page keeps its latest 96 MiB of unpacked batches, and counts each once. The order of storing begins at half of the budget, since an honest minute must fit both before and after that point. `SequenceCheck` then looks at each join between two parts, whatever made them. A frame from before a time that has gone out makes the replay fail with `OutOfOrder`.

Such frames are still written to the partial file. Dropping them would keep the file in order, but would let a liar's later batches hide the true ones.

**Test.** `tests/archive/test_large_replays.py`.

**Cost.** A reader of a pair holds up to 96 MiB more for each of its two pages. A replay that used to come out of order unremarked now fails, and must be asked for in shorter spans.
