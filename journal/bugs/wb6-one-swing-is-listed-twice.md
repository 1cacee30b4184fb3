# WB6: one swing is listed both with an alarm and without

**Found by** the model that tested the console in a browser.

**How it showed.** The alert "Low damping: 0.45 Hz" once stood above "Also, with no alarm" at 0.46 Hz. That run was not repeated. An analysis of the same scenario, `unstable`, listed an alarm at 0.446 Hz beside a swing with none at 0.429 Hz, 8 s after a fault.

**Cause.** In that analysis, the notices strayed to both sides of the mode and began two swings in `events/tracker.py`. `grid_of` leaves out only the swing whose event an alarm names.

**Fix.** That of [UW15](uw15-resonance-is-two-events.md).

**Test.** `test_wb6_*` in `tests/gateway/console/test_screens_and_time.py`.
