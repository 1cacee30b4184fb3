# TM20: one stray timestamp made a sound estimate late

**Found by** the model that tested the second set of fixes to coordination and operation.

**How it showed.** With one frame in 67 stamped an hour ahead by a shared concentrator, 7 of 36 timely estimates were sent as `late`, and `latest` answered 503. The second fix of TM3 caused this.

**Cause.** A stream's time was its last stamp, and quarantined frames were always taken last. That was harmless until areas looked at it between windows.

**Fix.** A jump ahead counts from its third frame in a row, and the part that holds the newest frame is taken last. The coordinator tells the gateways of a doubt's end at once, as it does of its start.

**Test.** `test_tm20_*` in `tests/nodes/test_area_clock.py`.

**Cost.** A paused machine is noticed two frames later.
