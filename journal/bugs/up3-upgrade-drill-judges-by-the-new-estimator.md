# UP3: `drill upgrade` judges an old release's windows by the new estimator

This bug is open. It is in the drill, and not in the cluster.

**Found by** the model that tested the operator's tools, once, in `drill upgrade --areas 10` from 0.4.0.

**How it showed.** The drill reported a breach of P4: "1.495 Hz 8.10% ±0.99 (6 witnesses); honest 1.491 Hz 9.39%". The leader and nine of the ten machines still ran 0.4.0. By that release's own judge, the honest areas' median is 8.37%, which is within the bound. Runs from 0.5.0 did not show it.

**Cause.** `_honest_only` in `drill/judge.py` always fits with this release's estimator, so a difference between the releases counts as the liars' work.

**Tried.** No change was run. A wider tolerance during the upgrade was rejected, as it would hide real breaches. A fix must fit each area with the release that it ran, and solve with the leader's. Until then, judge such a window with the old release before you believe the breach.

**Test.** `test_up3_*` in `tests/known/test_tools_and_links.py` gives the judge that mode and the same simulated samples, and gets the same breach.
