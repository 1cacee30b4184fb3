# ES23: coarse sensors on a calm grid raise `unseen` and `blind`

**Found by** the model that tested the fixes of the estimates.

**How it shows.** The frequencies of a calm grid were rounded to 10 mHz, or stored with a dead band of 5 mHz. With `analyze` on 4 seeds, 51 windows of the first kind and all 204 of the second said `too_few_areas`, and none did in 0.5.0. One rounded recording of two raised `unseen` and `blind`. Without the rounding there was no alarm. The test's grid has no slow wander, so a real one would show it less. Release 0.5.0 does not have it.

**Cause.** `Mended.live_s` (ES8) counts a sensor that has not moved for 28 s as having measured nothing. Such a sensor cannot be told from a frozen one by its frequency alone, so a refusal may be all that is possible.

**No fix is possible from the frequency alone.** In steps of 10 mHz, a calm grid gives 60.00 in every row. So does a concentrator that has lost its source and holds the last value, while the grid swings. The two
recordings are equal, so any method says the same of both, and `quiet` would be wrong for the second: that is ES8. Trusting a resting sensor for longer would only lengthen that false `quiet` by as much.
Such steps, and a dead band of 5 mHz, also hide a swing of up to 5 mHz, which is the size that must be reported. So the refusal stays, and `docs/local-fit.md` gives it as a limit.

**Fix, where there is an angle.** A coarse sensor was already read from its angle if the two agreed to 1 mHz, which a frequency in two decimals seldom does. `frequency._finer` now also takes the angle
if the report has two decimals, and is within 7.5 mHz of the angle's slope in every quarter of a second. A held angle does not turn, so a dead source is still refused. An angle against another bus fails the test as soon as the report leaves nominal.

A coarse sensor that moves by one step in 28 s still counts. A dead band with finer values gains nothing from this.

**Test.** `test_an_angle_tells_a_resting_sensor_from_a_dead_one` in `tests/signals/test_pace.py`. `test_a_sensor_that_never_moves_cannot_vouch_for_a_calm_grid` shows that the two inputs are equal without an angle.

**Cost.** A rounded line of angles passed for a live sensor, until [ES64](es64-line-of-angles-is-quiet.md) was fixed.
