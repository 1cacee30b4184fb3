# VG7: one ringdown makes several events

**Found by** the model that tested the fixes to the gateway.

**How it showed.** The seventh short circuit of `up --areas 10` gave three events for its one mode at 0.57 Hz. It is another form of UW14, and 0.7.0 has it too. On the overloaded machine, both releases also doubled ringdowns in the control, which was not traced.

**Cause.** The first notice is at 0.598 Hz. The next, at 0.558 Hz, begins a second swing, while the fit joins the first. `is_rough_start_of` covers only a swing of notices that began first.

**Fix.** That of [UW15](uw15-resonance-is-two-events.md). The doubling under overload was not looked at again.

**Test.** `test_vg7_*` in `tests/events/test_one_event_each.py`.
