# JE48: the ambient warning comes and goes

**Fixed again.** In 0.9.0, it showed on [2 of 5 grids](../check-of-0.9.0.md#the-old-bugs-cases), since a fallen mode lost its mark when it was certified again. A figure under 5% now keeps `fell_from_pct`, and a fall is remembered until the mode reads [wholly over 5%](../ambient-recovery.md). The rest of this page describes the first fix.

**Found by** the model that read the journal and the manual for flaws, and then tried them.

**How it showed.** On 3 of 8 sinking grids, later records dropped the warning while the mode stayed under 3%.

**Cause.** Each record decides `has_fallen` afresh, by one threshold with no memory.

The odds hover about that threshold, because the tracker allows for a recovery at any moment.

**Fix.** The gateway keeps a fall's warning until the mode reads as safe by the rule that clears its alarm. So `/v1/modes`, the console, the metrics and the points no longer flicker.
An area cannot remember its own call, since an audit must repeat each vote from the samples. So the leader and `analyze` do, with the gateway's rule, in `estimator/ambient_falls.py`.
A fallen mode keeps `may_be_poorly_damped` while it is `changing` and the middle of its range is under 5%. `fell_from_pct` still says only what the votes find.
A new leader starts with no such memory, and the gateway's own covers that.

**Test.** `test_je48_*` in `tests/gateway/test_modes.py` and `tests/estimator/ambient/test_falls.py`.

**Cost.** A false warning lasts as long as its alarm.
