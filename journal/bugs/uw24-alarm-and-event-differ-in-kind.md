# UW24: a forced alarm has a sustained event

**Found by** the model that put 0.7.0 into service as a reliability engineer would.

**How it showed.** An alarm said "Forced oscillation" for 100 s. Its event was a "Sustained oscillation" with a damping of -0.2 to 0.4%.

**Cause.** In `events/event.py`, `is_driven` needs two certified windows, and `Totals.kind` needs three.

**Fix.** A sustained swing that a model has twice found steady takes its kind from `is_forced`, as its alarm does.

**Test.** `test_uw24_*` in `tests/events/test_one_event_each.py`.
