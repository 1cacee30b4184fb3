# TA3: `status --wait` passes while the spare coordinator is cut off

**Found by** the model that tested the operator's tools.

**How it showed.** The spare of two coordinators could not reach the ledger for 45 s, and `status --wait` called the cluster healthy. Once the leader's machine was stopped, no window got a record.

**Cause.** `_coordinators` in `cluster/readiness.py` asks only whether each answers and hears the areas.

**Fix.** Each coordinator's status says whether its last read of the ledger was answered, and the wait asks that of all. Followers read it every 3 s already, so it costs nothing.

**Test.** `test_ta3_*` in `tests/cluster/test_readiness.py`.
