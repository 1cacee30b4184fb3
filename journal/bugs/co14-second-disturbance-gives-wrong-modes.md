# CO14: a second disturbance gives wrong modes

**Open for bursts.** An area now [starts its fit after hidden faults and steps of power](../hidden-disturbances.md), which `tests/estimator/test_hidden.py` shows. The error model has replaced the rules below. It mended the case `fault` 52, and [`burst` 7 now fails](../error-model.md#the-three-cases-that-080-passed).

**Found by** the model that tested the core.

**How it shows.** A second disturbance during a ringdown can give modes that the grid does not have, such as −9.6% for a true 8.7%. On 25 seeds, 6 of 1,143 modes misled after a second fault, 2 of 740 after a second trip, and 22 of 1,085 after a plant's burst.

**Cause.** It was not confirmed. The areas' test of the model seems to miss the second onset, and all make the same fit across it. `_follow` in `certify/survey.py` distrusts only a stray reading with a large error.

**Fixed in part.** Most of the false modes were sidebands: a loud mode that is struck again is split by some areas into two or three poles. `tracks.is_a_sideband` withholds a peak under 10% that was never read to 0.8 point, within 0.125 Hz
of a swing that is 1.5 times as large and has more witnesses. It withholds true neighbours too, at a cost of 1.5 points of the core grids' answers. An exemption for those published stale figures, and was undone ([ES83](es83-neighbour-keeps-its-old-damping.md)).
`survey._is_a_stir` also withholds an inter-area peak that most areas lack and that was never read to 1.5 points. On 64 new seeds of second faults, bursts and forcings, it took the wrong modes from 29 to 25 of 3,290, and lost no answerable one.
A faint, rough reading that grows is no longer published either. On the tester's 75 seeds, which were used in the work, the wrong modes fell from 20 to 13 of about 2,900.

**Still open: for a burst no fix is possible in general, and for the rest a real attempt failed.** A burst at a mode's own frequency feeds the mode smoothly, and reads as less damping, such as 2.5% for 6.4%. While the burst is inside the span, that is also what a passing fall in damping would give. A forcing of Δσ times the mode's state gives exactly the samples of a fall by Δσ, and a fall must be published. Local modes can read too low as well.

**Tried.** Asking that a sideband have at most 0.8 of its swing's witnesses saved one answer of 472, and let PC13's case through.
Of 26,590 published modes in a replay, 69 were wrong, and 33 of those followed a second disturbance. No other sign picked them out:

| Withhold a reading that | Withheld | Wrong among them | Answerable among them |
|---|---|---|---|
| Is 1.5 points under the last one | 256 | 2 | 3 |
| Most areas fitted across a second onset | 524 | 2 | 22 |
| Fails the check in 15% of the areas | 1,433 | 11 | 174 |
| Is rough, and appears over 12 s after the onset | 279 | 9 | 9 |

The last would also withhold every rough mode whose onset was missed.

**Test.** `tests/estimator/test_stories.py`, and the tests of sidebands and of very rough modes in `test_kind.py` and `test_findings.py`. `test_co14_*` in `tests/known/test_estimates.py` is still expected to fail.

**Cost.** On the core grids about 4 in 100 published modes are lost, nearly all of them too rough to count as answerable.

## In release 0.7.0

Roughness replaces the rules for sidebands and stirs, and a vote's error takes in its pole's movement: see [the table of rules](../withholding-rules.md#roughness). On 50 tuning recordings, the wrong readings fell from 17 to 11 of about 2,000. A burst at a mode's own frequency still reads as a fall.

That wider error [delayed alarms](es91-later-alarm-after-a-fall.md), and was taken out. The error now takes in [the votes' scatter in frequency](../intervals-and-listing.md#the-error).
What remains is 13 wrong readings of about 1,900 on those recordings, and 20 on 50 others. Most follow a burst: they are its own reading, for which no fix is possible, or its sidebands.

## After release 0.7.0

A reading that sinks under earlier ones of its ringdown was given a larger error. On 132 new recordings, the wrong readings fell from 53 to 41 of about 4,990. No answer was lost, and 8 of 95 alarms after true falls came 2 to 4 s later.
It also [lost a true emergency](vd3-wider-error-loses-an-emergency.md), so it was undone. **The bug is open.** [A rival fit with a restart](../shared-errors.md#rival-fits-in-each-area) left only 14, but lost true alarms.

**Since fixed in part.** Such a reading is now [withheld, while alarms keep its figure](../shared-errors.md#withholding-the-figure-and-keeping-the-alarm). On 165 new recordings the wrong readings fell from 78 of 6,449 to 39 of 5,938, and no true alarm was lost or late.
With JE1's rule, that costs 2.5 points of the core's answers. The tests are `test_a_reading_that_*` in `tests/estimator/test_stories.py` and `test_stories.py`. Two of the three cases of `test_co14_*` now pass, and it has two new ones that fail.

Some of the rest cannot be told. A plant that pushes in step with the mode from the fault on gives the samples of a less damped mode, as [JE1's twin](je1-safe-figure-after-a-fall.md#no-estimator-can-end-it-and-still-answer) shows. The drawn bursts are only roughly like that, so this is no proof for them.

## A third pass

Many wrong readings follow a window that failed the check on the same seconds, or lie above earlier readings. [Both are now withheld](../shared-errors.md#a-doubt-that-was-forgotten). On 290 new recordings, the wrong readings fell from 55 of 7,470 to 39 of 6,418. **The bug is open.** The tests are `test_co14_*` in `tests/estimator/test_falls.py`.

## After release 0.9.0

With [a fourth fitting that is not shipped](../fourth-fitting.md#stale-figures-bursts-and-lost-answers), `burst` 357 passes, but the rate is unchanged. Withholding a mode for 16 s after a failed check would remove a third of the wrong figures, for 11 points of the answers on `wide`. **The bug is open.**
