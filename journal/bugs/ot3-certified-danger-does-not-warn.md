# OT3: WARNS was 0 for a mode that was certified at 1%

**Found by** the model that tested the clients and outputs.

**How it showed.** During an emergency, `warns` was false in the API, the metrics and the points.

**Cause.** Only a withheld or fallen mode could warn.

**Fix.** A natural mode that is certified under its alert limit warns. In the `N` points, a mode whose whole range is under an alarm's limit comes before a vague warning.

**Test.** `test_ot3_…` in `tests/gateway/test_modes.py` and `test_points.py`.

**Cost.** None was measured.
