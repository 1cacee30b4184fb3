# LI1: liars raised confirmed alarms through a withheld mode

**Found by** the model that tested lying areas.

**How it showed.** One honest vote of −0.5 ± 4% and f liars gave a confirmed emergency. Fixed lies raised alerts on a quiet grid
of 400 areas. On running coordinators and gateways of 0.5.0, the first case gave the emergency too, and the same run without lies
gave none.

**Cause.** Among few witnesses, liars set the median and the error. The top of the range was then one honest vote without its
error, and alarms go by that top.

**Fix.** More than f votes must have their own 95% intervals below the top, in both series. For a window's peak with
`too_few_witnesses`, those votes must also pass their model check, and a confirmed notice must show that something swings there.

**Considered and rejected.** Raising no alarm at all from `too_few_witnesses` would have lost a local mode at 4% that f + 1 to 2f
honest areas measure well.

**Test.** `tests/alarms/test_invented.py`, and `test_alarm_live.py` on real nodes.

**Cost.** A withheld mode's range can be wider. With few witnesses whose model checks fail, it reaches the top of the scale.
`TRACKER_VERSION` is raised, so gateways list their events again. One honest area that is sure of a low damping, sees the swing,
and is wrong, can still be confirmed by liars, as P7 allows.
