# VM1: a gap hides a fault from the ambient figure

**Found by** the model that tested the fixes to the ambient estimate.

**How it showed.** A fault left a mode of 10% with 2%, and all areas lost 2 to 5 s of samples with it. For 36 s, 10.4% was still certified, and dated 10 s after the fault, on 3 of 3 seeds. It is another form of JE46.

**Cause.** `struck_pieces` saw only a jump in the errors of prediction, and there are none for 9 s after a gap. A piece with a single usable sample also dated the vote.

**Fix.** Loud ringing in those seconds counts as a blow. [A figure is dated one piece earlier](../ambient-wary-figures.md#the-second-design).
A vote's date also needed half a piece of usable samples. With all three changes, on 20 new grids, stale figures fell from 34 on 15 grids to none.
The last is undone, since it let short gaps end `current` (XM2). On 20 more grids, whose faults were spread through a piece, 3 had a stale figure with or without it. All three had fallen to 4%, and the figures were dated 51 to 71 s after the fault. A fault too small to ring above the load noise is a fall like those of JE4.

**Test.** `test_vm1_*` in `tests/estimator/ambient/test_present.py`.

**Tried.** The dates alone left 12 stale figures on 16 tuning grids, and the ringing made that 5. Counting every gap as a blow was not built, since lossy links would then leave no figures.

**Cost.** None was seen beyond that of JE42.
