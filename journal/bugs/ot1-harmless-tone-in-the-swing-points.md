# OT1: the SWING points gave a harmless tone during an emergency

**Found by** the model that tested the clients and outputs.

**How it showed.** `ALARM_LEVEL` was 3 for a ringdown of 133 mHz, beside a `SWING` of 3 mHz.

**Cause.** The notices were ordered by kind, and then by their size over ambient.

**Fix.** Confirmed ones still come first. They are then ordered by the level of their alarm, or the level that the alarms' rule gives their size, and only then by kind and size. A checker that expects the gravest kind will differ where a milder kind has the higher level.

**Test.** `tests/gateway/outputs/test_points.py`.

**Cost.** None was measured.
