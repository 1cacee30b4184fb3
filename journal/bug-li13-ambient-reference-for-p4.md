# LI13: the ambient reference is not a cluster without the liars

**Found by** the model that tested lying areas.

**How it shows.** Under attack, an ambient damping can be 1.08 points from that of a cluster whose liars are stopped. The test uses chosen votes. It is right only if P4 means a cluster with the liars stopped, which is not that page's definition.

**Cause.** The proof in `docs/ambient.md` compares with a run in which the areas that read the liars' traces cast no vote. With the liars stopped, those areas vote alone.

**Open.** No fix has been tried.

**Test.** `test_li13_*` in `tests/known/test_liars.py`, which is expected to fail.
