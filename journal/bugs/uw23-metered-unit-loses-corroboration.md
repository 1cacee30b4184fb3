# UW23: metering a source's unit takes its corroboration away

**Found by** the model that put 0.7.0 into service as a reliability engineer would.

**How it showed.** Both ends of a source's two ties agreed. With its unit metered too, it was corroborated in 0 of 34 windows, and without that in all 34.

**Cause.** `_Balance.supply` in `estimator/certify/sources.py` counts the energy at the unit and again at the ties, so the far ends confirm just under half.

**Fix.** An area supplies the larger of what its ties carry away and what its other terminals send, and not their sum. An area that describes only some of its ties can thereby count with as little as half its supply.

**Test.** `test_uw23_*` in `tests/events/test_one_event_each.py`.
