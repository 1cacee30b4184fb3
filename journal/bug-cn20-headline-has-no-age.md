# CN20: the headline shows old figures with no age

**Found by** the model that tried the console as an operator would.

**How it shows.** A minute after a ringdown, the headline and the banner still give its figures. Only the card says how old they are.

**Cause.** `_headline` in `alarms/grid.py` and the alarm's text leave out when the figure was measured.

**Open.** No fix has been tried.

**Test.** `test_cn20_*` in `tests/known/test_console_screens.py`, which is expected to fail.
