# LY6: one liar backdates a confirmed event

**Found by** the model that tested lying areas.

**How it showed.** A forced oscillation began at 170 s. After three batches of one liar's late reports, its confirmed event began at 6 s. By the code, that works for up to 11 minutes.

**Cause.** `_join_late_confirmations` in `events/tracker.py` allows 60 s before the event's present start, which each join moves back.

**Fix.** The 60 s count from the swing's own first confirmed window, `Totals.first_at`, which no minority's report moves. An earlier swing that a minority lists had the same test, and now shares `Swing.spans`. An older report stays an unconfirmed event.

**Test.** `test_ly6_*` in `tests/events/test_one_event_each.py`.
