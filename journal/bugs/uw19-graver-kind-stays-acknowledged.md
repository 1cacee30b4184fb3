# UW19: an alarm whose kind rose stayed acknowledged

**Found by** a model that made trials as a reliability engineer would.

**How it showed.** An acknowledged `low_damping` became `sustained`, and was only `updated`.

**Cause.** `is_new_danger` counted a graver kind only if it was `growing`, or of another event.

**Fix.** Any graver kind counts, as the manual says.

**Test.** `test_uw19_*` in `tests/alarms/test_evidence.py`.

**Cost.** A `sustained` swing that is acknowledged before it is certified as `forced` must be acknowledged again.
