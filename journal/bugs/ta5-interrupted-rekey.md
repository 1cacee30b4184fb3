# TA5: after an interrupted `init --rekey`, etcd still takes the revoked key

**Found by** the model that tested the operator's tools after 0.7.0.

**How it showed.** `init` was then run without `--rekey`, and the loop succeeded. The leaked bundle could still read the ledger.

**Cause.** The members were restarted, and the token revoked, only for the names of that same run.

**Fix.** `init` finds the names whose revoked certificates the saved settings lack, and rekeys those too.

**Test.** `test_ta5_*` in `tests/cluster/test_new_settings.py`.

**Cost.** None.
