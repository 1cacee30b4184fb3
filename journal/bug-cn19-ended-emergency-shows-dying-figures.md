# CN19: an ended emergency is listed with its dying figures

**Found by** the model that tried the console as an operator would.

**How it shows.** An emergency of 54 MW that nobody acknowledged is listed as "3.8 mHz, 4 MW", with no level or source, and with other areas.

**Cause.** The list has the alarm's last wording, and not its gravest.

**Open.** No fix has been tried.

**Test.** `test_cn19_*` in `tests/known/test_console_screens.py`, which is expected to fail.
