# LY6: one liar backdates a confirmed event

**Found by** the model that tested lying areas.

**How it showed.** A forced oscillation began at 170 s. After three batches of one liar's late reports, its confirmed event began at 6 s. By the code, that works for up to 11 minutes.

**Cause.** `_join_late_confirmations` in `events/tracker.py` allows 60 s before the event's present start, which each join moves back.

**Fix.** It is open. Count the 60 s from the first confirmed window.

**Test.** `test_ly6_*` in `tests/known/test_events_tracking.py`.
