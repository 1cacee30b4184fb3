# NJ4: the Shift view called an escalated alarm acknowledged

**Found by** a model that used the console during [a check of the speed work](../check-of-the-speed-work-after-0.8.0.md). An acknowledged alert became an emergency, which needs a new acknowledgement, and its row still named the operator.

**Cause.** The view took the last acknowledgement among the alarm's deeds, whatever had happened since.

**Fix.** An alarm's account has `acknowledged_by`, which counts only since the last escalation. The view then says *Not since it escalated*. A later check of this bug, in a browser, found it fixed.

**Test.** `test_the_shift_view_drops_an_acknowledgement_when_the_alarm_escalates` in `tests/gateway/console/test_desk.py`.
