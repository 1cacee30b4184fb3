# UP3: `drill upgrade` judges an old release's windows by the new estimator

It was in the drill, and not in the cluster.

**Found by** the model that tested the operator's tools, once, in `drill upgrade --areas 10` from 0.4.0.

**How it showed.** The drill reported a breach of P4: "1.495 Hz 8.10% ±0.99 (6 witnesses); honest 1.491 Hz 9.39%". The leader and nine of the ten machines still ran 0.4.0. By that release's own judge, the honest areas' median is 8.37%, which is within the bound. Runs from 0.5.0 did not show it.

**Cause.** `_honest_only` in `drill/judge.py` always fits with this release's estimator, so a difference between the releases counts as the liars' work.

**Fix.** A window that ended before the last machine was upgraded, and that fails by this release's estimator, is judged again by the earlier release's own code, on the same samples. It is a breach only if both say so.
A wider tolerance was rejected, as it would hide real breaches.

**What is left.** While the releases vote together, the true reference mixes the two. A mode that is over a point from both would be reported, and none has been seen.

**Test.** `tests/drill/test_earlier_release.py`.
