# VG7: one ringdown makes several events

**Found by** the model that tested the fixes to the gateway.

**How it showed.** The seventh short circuit of `up --areas 10` gave three events for its one mode at 0.57 Hz. It is another form of UW14.

**Cause.** It was not traced in the code. In the test, the first notices lie to either side of the mode, at 0.598 and 0.558 Hz, and two events remain after the fit has placed it.

**Fix.** It is open.

**Test.** `test_vg7_*` in `tests/known/test_gateway_answers.py` is expected to fail.
