# NC11: `desk acknowledge` acknowledges what nobody has seen

**Found by** a model that tested the gateway from outside, on b56f6088.

**How it showed.** An operator read an alert. It escalated, and their command acknowledged the emergency, so the duty route was never called.

**Cause.** The command never sent the count of escalations that the operator had seen.

**Fix.** It always sends one, which is 0 unless `--escalations` gives another. `desk alarms` prints that option.

**Test.** `test_the_command_acknowledges_only_*` in `tests/gateway/api/test_shift_log.py`.

**Cost.** A script that acknowledges an escalated alarm must give the count.
