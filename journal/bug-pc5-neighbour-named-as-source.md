# PC5: a neighbour of a silent source is named

**Found by** the model that checked clients' requests against every promise.

**How it shows.** While the true source of a swing is silent, a neighbour can be named as a corroborated source. At 400 areas, 6 of the 137 windows that named a source named a neighbour. The test uses chosen flows.

**Cause.** `find_source` in `certify/sources.py` is not told which areas are silent or sent no flows, and takes their flows as zero.

**Open.** No fix has been tried.

**Test.** `test_pc5_*` in `tests/known/test_liars.py`, which is expected to fail.
