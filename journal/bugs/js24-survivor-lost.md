# JS24: a centre that is behind cannot go on

**Found by** a model that read the journal and the manual for admitted flaws, and tried them.

**How it showed.** If the surviving centre is lost before the other's stores have caught up, no sample is acknowledged until the lost stores run again.

**Cause.** A marked store cannot tell a lost centre from one that is cut off and still alone.

**Fix, in part.** Copying can take hours, but a returning centre has the other's ranges and holds within seconds. From then on it knows exactly what it lacks, so it may remove its mark and go on if the other falls silent. Its ranges are then complete, and a replay names the samples that only the lost centre had. They are copied if that returns.

**Still open** if the two centres never meet, or for only a few seconds. The one that is left cannot know what was acknowledged, so 503 is the only right answer for `acknowledged`. Starting the lost stores, on empty disks if need be, is the operator's word that ends it.
No new sample is lost meanwhile. In a run on real stores and etcd, all three new batches were synced on both of the centre's stores, stayed with the area too, and a replay within them gave every frame. Calling them acknowledged would only delete the area's copy.

**Test.** `test_js24_*` in `tests/archive/test_centres.py`. The one in `tests/known/test_samples_centres.py` shows what is open.
