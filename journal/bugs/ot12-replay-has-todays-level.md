# OT12: `watch --after` gives old windows today's level

**Found by** the model that tested the clients and outputs.

**How it showed.** In 3 of 11 replays, windows from before a swing were printed as "EMERGENCY  quiet".

**Cause.** `_show_window` in `cli/terminal.py` uses the alarms that are up now, whatever the window's age.

**Fix.** A window gets the level of only those alarms that were raised by its end.

**Test.** `test_ot12_*` in `tests/gateway/console/test_screens_and_time.py`.
