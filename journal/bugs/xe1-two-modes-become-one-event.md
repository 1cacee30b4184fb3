# XE1: two certified modes become one event

**Found by** the model that tested the fixes of events and reports.

**How it shows.** Two faults, 7 s apart, rang modes of 0.575 Hz and 0.622 Hz. Records certified them at 5.3% and 1.4%. There was one event, with the second mode's frequency and damping, and the first one's start and peak. Modes of 0.856 and 0.908 Hz did the same. Release 0.7.0 lists both.

**Cause.** `Swing.has_met` in `events/tracker.py`, the fix of UW15, compares one swing's fits with the other's `frequency_hz`, and not with its fits. Notices can lead that frequency to halfway between the modes.

**Fix.** One swing's fits are compared with the median of the other's fits, and not with its newest frequency. It costs nothing.

**Test.** `test_xe1_*` in `tests/events/test_one_event_each.py`.
