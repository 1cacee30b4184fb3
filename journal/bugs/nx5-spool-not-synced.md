# NX5: the spool was never synced

**Found by** a model that cut the power of a site with 333 areas.

**How it showed.** A power cut while the stores were out of reach lost all 60 s in the spools. Another brought back the files of acknowledged batches, empty, and 237 areas said that those samples were dropped.

**Cause.** Neither a file nor its removal was synced, and any file that could not be read counted as a loss.

**Fix.** The spool syncs its files and its folder in a task of their own, so a slow disk delays no later write. Before an area calls an unreadable file dropped, it asks the stores, and leaves out the times that are acknowledged. `replay` and `download` had the same mistake, and now sync their output.

**Test.** `tests/archive/test_power_cuts.py`, which looks at what was synced. No real power was cut.

**Cost.** One sync for each spooled batch, and none while the stores keep up. A true loss of this kind is told only once the stores answer. While a stream is dead, the area's ranges are 15 minutes behind, so a torn file of that time is still called dropped.
