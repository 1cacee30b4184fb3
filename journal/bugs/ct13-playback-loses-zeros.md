# CT13: playback loses measured zeros

**Found by** the tester of streams and recordings, a model.

**How it showed.** `up --play --zeros measured` does not keep the zeros, so a load that is switched on and off is `quiet`.

**Cause.** Such a sample is sent as 0 A, which an area takes for lost.

**Fix.** A measured zero is played as 1 W.

**Tests.** `test_ct13_` in `tests/phasor/test_round_trip.py`.

**Cost.** None was measured.
