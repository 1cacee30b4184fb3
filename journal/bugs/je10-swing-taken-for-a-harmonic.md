# JE10: a swing near twice a larger one's frequency gets no alarm

**Found by** a model that read the journal and the manual, and then tried it. It is **partly fixed**.

**How it showed.** A plant's mode grew from 2 to 20 mHz, 0.012 Hz from the double of a tone of 60 mHz. It had no warning and no alarm, on 4 of 4 grids.

**Cause.** Both the area and the alarms take any small swing within 0.03 Hz of a multiple for a harmonic.

**Fix.** The area now asks that its phase keep step with the larger swing's, to within 0.005 Hz or four standard errors. So the records have the warning.

**Tests.** `test_je10_` in `tests/estimator/test_false_warnings.py`, and for what is left, in `tests/known/test_swings.py`.

**What is left.** `harmonic_order` in `events/sightings.py` still lets the larger swing's alarm stand for it. A claim does not say how well its frequency is known, and a narrower tolerance has not been tried.
