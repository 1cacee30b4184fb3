# NE1 and NE5: a healthy grid's disturbance raises "Sustained oscillation"

**Found by** a model that gave recordings of known truth to `analyze`.

**How it showed.** One fault on a grid with modes of 0.15 and 0.18 Hz at 7% raised a confirmed emergency on 20 of 20 seeds (NE1). Three trips about a cycle apart did on 14 of 20 (NE5).

**Cause.** The swing passes from one region to the other, or each trip renews it. Either way an area sees it stay level for about three cycles, just as a forced oscillation begins. The network was never shown that, so it was sure, and one sure window raises an alarm.

**Fix.** An area does not call a young swing `sustained` in the five cycles after a disturbance, unless its own fit is sure that the swing has no damping. [The decision](../plain-rules-for-swings.md#a-swing-that-a-disturbance-can-explain) has the trials and the cost.

**Tests.** `test_ne1_*` and `test_ne5_*` in `tests/estimator/detection/test_plain_rules.py`.
