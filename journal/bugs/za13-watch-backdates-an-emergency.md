# ZA13: `watch` dates an emergency at its earlier alert

**Found by** the model that tested the clients before 0.8.0.

**How it showed.** `watch` printed an emergency of 52 mHz with the time of the alarm's first alert, which was of 5.3 mHz. The emergency came 38 s later.

**Cause.** An alarm that `show_alarms` had not seen before got its `raised_at`, beside its present level.

**Fix.** One that has escalated gets the time of its last change. Nothing else was tried.

**Test.** `test_za13_*` in `tests/cli/test_terminal.py`.

**Cost.** That line no longer says when the alert began. The alarm log does.
