# ST38: an area reloaded the samples of the last simulated grid

**Found by** a model that tested earlier fixes, as a lead. The model that worked on it reproduced it in a test.

**How it showed.** If `up` was started with another grid or recording within 28 s, each area put the last grid's samples into its first windows.

**Cause.** Simulated streams keep their names, and the fix of OP27 dropped only the area's own files.

**Fix.** An area reloads no frame that arrived before the simulation's plan was written. A real site has no plan, and reloads only the streams that it still lists.

**Test.** `test_st38_*` in `tests/archive/test_unshipped.py`.

**Cost.** None. The stores keep both grids' samples, so an audit of those first windows reads both.
