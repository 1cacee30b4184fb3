# SX3: a hung disk froze the view of the cluster

**Found by** the model that tested heavy use.

**How it showed.** Thirty seconds after three stores had stopped, `/v1/cluster` and the metrics called them well.

**Cause.** The polling loop waited for each change to be saved.

**Fix.** Changes go through a bounded queue to a task of their own.

**Test.** `test_sx3_…` in `tests/gateway/test_hanging_disk.py`.

**Cost.** If 1,000 polls' changes wait, later ones go only to the log.
