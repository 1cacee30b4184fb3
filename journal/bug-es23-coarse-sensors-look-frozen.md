# ES23: coarse sensors on a calm grid raise `unseen` and `blind`

**Found by** the model that tested the fixes of the estimates.

**How it shows.** The frequencies of a calm grid were rounded to 10 mHz, or stored with a dead band of 5 mHz. With `analyze` on 4 seeds, 51 windows of the first kind and all 204 of the second said `too_few_areas`, and none did in 0.5.0. One rounded recording of two raised `unseen` and `blind`. Without the rounding there was no alarm. The test's grid has no slow wander, so a real one would show it less. Release 0.5.0 does not have it.

**Cause.** `Mended.live_s` (ES8) counts a sensor that has not moved for 28 s as having measured nothing. Such a sensor cannot be told from a frozen one by its frequency alone, so a refusal may be all that is possible.

**No fix is possible from the frequency alone.** In steps of 10 mHz, a calm grid gives 60.00 in every row. So does a concentrator that has lost its source and holds the last value, while the grid swings. The two
recordings are equal, so any method says the same of both, and `quiet` would be wrong for the second: that is ES8. Trusting a resting sensor for longer would only lengthen that false `quiet` by as much.
Such steps, and a dead band of 5 mHz, also hide a swing of up to 5 mHz, which is the size that must be reported. So the refusal stays, and `docs/local-fit.md` gives it as a limit.

**This argument covers the frequency alone.** A PMU also sends an angle, which goes on turning while a coarse frequency rests, and which a holding concentrator may freeze. That could tell the two apart where angles are given. It was not tried.

A coarse sensor that moves by one step in 28 s still counts, and the new rules for slow and frozen sensors (ES20, ES24) leave coarse ones alone. Their ringdowns are published as before.

**Test.** `test_a_sensor_that_never_moves_cannot_vouch_for_a_calm_grid` in `tests/estimator/test_pace.py` shows that the two inputs are equal. It replaces the expected failure, which asked for `quiet` on them.
