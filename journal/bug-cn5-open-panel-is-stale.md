# CN5: an open panel keeps its old figures, and hides NOT LIVE

**Found by** the model that tried the console as an operator would.

**How it shows.** "What to do" keeps the damping that it had when it was opened, although the alarm has become an emergency. If the gateway stops, the panel hides the words NOT LIVE.

**Cause.** `advise` in `panels/alarm-banner.js` fills the panel once. It is a modal dialog, which a browser draws above the cover.

**Open.** No fix has been tried.

**Test.** `test_cn5_*` in `tests/known/test_console_screens.py`, which is expected to fail.
