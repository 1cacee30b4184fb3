# JE43: a burst in a healthy ringdown leaves a false alarm up

**Its outside case shows again in 0.9.0,** on [1 of 20 grids](../check-of-0.9.0.md#the-old-bugs-cases). It is listed with CO14, and has no failing test of its own yet.

**Found by** the model that tested the answers of release 0.7.0.

**How it showed.** On 2 of 20 grids whose modes all had 5.8% or more, an alarm of low damping was still up two minutes after a plant's burst.

**Cause.** The burst gives [CO14](co14-second-disturbance-gives-wrong-modes.md)'s low reading. The alarm then waits for three better ones, which a calm grid never gives.

**Fixed in part.** [A reading that sinks is withheld](../shared-errors.md#withholding-the-figure-and-keeping-the-alarm), so its alarm ends with the swing, [unless a poor reading is also published](xk1-true-alarm-clears-after-a-fall.md). Both first cases pass, although each still has a passing alert.
Of 60 new grids, three still had an alarm after two minutes, with readings of 4.5 to 5.3%. [A wider interval](../shared-errors.md#earlier-windows-as-the-rival) left both alarms up, since a large swing is judged nearer its figure than its interval's top.

**The other causes.** Notices raised most such alarms while the burst lasted. Readings that were never poor then took them over: 5.4% within the margin, or the rough end of a ringdown that had been read sharply at 5.8%. In another, the better readings were withheld.

**Fix.** `was_never_poor` lets such an alarm end with its swing. Sharp, better figures of the same ringdown count although they are withheld.

**Measured.** On 90 new healthy grids with a burst, no alarm of low damping was up at the end, about a minute later. Five were before, and five with 0.7.0. On the 210 that were in view, 8 became none. No true alarm was lost on 250 lasting falls and 190 bursts on poorly damped grids.
An alarm still rises while the burst lasts, on 17 of the 90.

**Tests.** `test_je43_*` in `tests/alarms/test_standing.py`, and `test_a_burst_leaves_no_alarm_…` in `tests/estimator/test_alarms_of_recordings.py`.

## After release 0.9.0

**Cause of the case that came back.** Once a burst ends, the decay quickens, which is also what a fading tone does. So the readings that would have cleared the alarm had no kind, and were withheld with no figure.

**Fix.** Such a reading now keeps its figure for the alarms, in `falling_from_pct`, if that is 5% or more. A mode that improves but stays poor is not affected. The alarms no longer drop that figure as a tone's misreading, and the rough end of the same ringdown cannot overrule it. Three such figures clear the alarm, even if its last range reached zero.

**Measured.** On the 340 cases that were in view, the false alarms that stood after a burst fell from 6 to 3, and all 147 true ones stayed. The original case passes.
On 340 new cases, together with [a fourth fitting that is not shipped](../fourth-fitting.md), 6 false alerts stood where 5 had, and 74 true alarms where 70 had. Neither run left a false emergency. **So this cause has gone, but the rate has not been shown to fall.**
What is left are modes that die away before three sharp readings, and a burst's sidebands. They stay listed under CO14.

**Tests.** Two more seeds of `test_a_burst_leaves_no_alarm_…`, and `test_je43_the_rough_end_…`.
