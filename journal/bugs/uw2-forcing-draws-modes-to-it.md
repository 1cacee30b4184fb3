# UW2: a forcing makes the ambient series certify modes that do not exist

**Found by** the model that made trials as a reliability engineer would.

**How it showed.** After 90 s of forcing at 0.72 Hz, modes of 0.65 and 0.77 Hz were certified in place of the true ones.

**Cause.** The notch was suspected, wrongly. `whitened` let a lasting disturbance become the level of the load noise, so the tone got full weight.
To the tracker, a tone is each neighbouring mode moving there. The false frequencies were the true ones plus the largest move that it allows.

**Fix.** A part that is suddenly six times the level never becomes the level, and counts for next to nothing. The tracker's weights always come from its own predictor.
A fainter tone that is surely no mode is taken out before the tracker hears it. On 10 new forcings of 3 to 120 MW, certified false modes fell from 51 to none.
It stays open in part: a forcing of a few times the load noise can still list a withheld false mode, at times for minutes.

**Test.** `test_uw2_*` in `tests/estimator/test_ambient_forcing.py`, and for the rest in `tests/known/test_ambient.py`.

**Tried.** Taking out every suspected tone also took out modes that had moved, and misleading figures after switching rose from 3.5% to 4.3%. Giving loud parts more say in the search for bursts helped one case and spoiled five.

**Cost.** A loud ringdown no longer counts as ambient evidence. After a fault that leaves poor damping, the ambient warning came 8 and 32 s later in the median, on two sets of grids. The windows measure such a ringdown.
