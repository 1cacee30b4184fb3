# DY3: a mode that loads begin to drive harder reads as falling

**Found by** a model, with `bench days restless`, in which three loads in ten become two or three times as restless.

**How it shows.** On 8 tuning grids, one got a false warning of a fall. In the 20 minutes after the change, 93% of the intervals held, where release 0.6.0 held 99%. That release gave two false warnings there, of poor damping.

**Cause.** The tracker takes each mode's drive as fixed, relative to the others'. Where a mode stands clear of the rest, its regression measures the decay itself, and the drive does not matter. Where it does not, more power and less damping look alike.

**Tried.** Starting the model again at a broad change of the spectrum (`breaks.py`) cut the misleading figures from 17% to 0.4%. It needs 144 s of samples, and a new fit of the model.

**Fix.** A fall must [explain the samples better](../ambient-rivals.md) than a harder drive, which is likelier if other frequencies have changed too. On 8 fresh grids there was no false warning. The intervals in the next 20 minutes still hold too seldom, which is an open end there.

**Test.** `test_only_a_fall_warns_of_one[dy3_drive]` in `tests/estimator/ambient/test_rivals.py`.
