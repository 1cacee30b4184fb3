# XE5: `watch --after` gives old windows a later level

**Found by** the model that tested the fixes of events and reports.

**How it shows.** An alarm was raised at a lower level, and later became an emergency. A replay printed EMERGENCY on the windows in between. This is another form of OT12.

**Cause.** `_show_window` in `cli/terminal.py` gives an alarm's present level to every window since its `raised_at`.

**Fix.** If the alarm has escalated, a window from before its last change is marked ALARM, with no level.

**Test.** `tests/cli/test_terminal_replay.py`.
