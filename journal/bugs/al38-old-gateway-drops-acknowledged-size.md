# AL38: a gateway of 0.5.0 erased the size that was acknowledged

**Found by** a model that read the fixes to the alarms, as a lead. It was shown in a test of the rules and the log, and not on running gateways.

**How it showed.** During an upgrade, a swing was acknowledged at 25 mHz, and a gateway of 0.5.0 logged `updated` at 60 mHz. At 130 mHz the alarm did not escalate, although that is over four times what the operator saw.

**Cause.** 0.5.0 does not know `acknowledged_mhz` and `acknowledged_mw`, so its changes and snapshots lack them. The rule then went by the newest logged size.

**Fix.** The book keeps the size that it had for the same acknowledgement.

**Test.** `test_al38_*` in `tests/gateway/alarms/test_hidden.py`.

**Cost.** None was found. The event that 0.5.0 itself logs and posts still lacks the two fields.
