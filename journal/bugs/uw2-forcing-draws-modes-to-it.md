# UW2: a forcing makes the ambient series certify modes that do not exist

**Open again,** since [the learned ambient series](../ambient-learned.md) replaced the fix below. No false mode is certified or warns, but a wide range can be listed at the forcing's frequency. The test is `test_uw2_*` in `tests/known/test_ambient.py`.

**Found by** the model that made trials as a reliability engineer would.

**How it showed.** After 90 s of forcing at 0.72 Hz, modes of 0.65 and 0.77 Hz were certified in place of the true ones.

**Cause.** The notch was suspected, wrongly. `whitened` let a lasting disturbance become the level of the load noise, so the tone got full weight.
To the tracker, a tone is each neighbouring mode moving there. The false frequencies were the true ones plus the largest move that it allows.

**Fix.** A part that is suddenly six times the level never becomes the level, and counts for next to nothing. The tracker's weights always come from its own predictor.
A fainter tone that is surely no mode is taken out before the tracker hears it. On 10 new forcings of 3 to 120 MW, certified false modes fell from 51 to none.

A forcing of a few times the load noise still listed withheld false modes for minutes. Such a tone lowers its own weights, and a burst's least length was counted in weight. So the burst was stretched
over silence, fitted too small, and never called sure. Its length now goes by time.
A line too far away for any mode was also taken out before it was sure. That lost true warnings (XM1), and is undone. With both changes, on 20 new forcings, records with a false mode fell from 75 on 10 grids to 4 on 2. What is left lay at 0.12 to 0.14 Hz, far from the forcing. That is the grid's common motion, which is at times listed without one too (ES7).

**Test.** `test_uw2_*` in `tests/estimator/ambient/test_forcing.py`.

**Tried.** Taking out every suspected tone also took out modes that had moved, and misleading figures after switching rose from 3.5% to 4.3%. Giving loud parts more say in the search for bursts helped one case and spoiled five.

**Cost.** A loud ringdown no longer counts as ambient evidence. After a fault that leaves poor damping, the ambient warning came 8 and 32 s later in the median, on two sets of grids. The windows measure such a ringdown.
