# CN20: the headline shows old figures with no age

**Found by** the model that tried the console as an operator would.

**How it shows.** A minute after a ringdown, the headline and the banner still give its figures. Only the card says how old they are.

**Cause.** `_headline` in `alarms/grid.py` and the alarm's text leave out when the figure was measured.

**Fix.** Each swing has `figures_age_s` once its figures are too old to be current, by the limits that every other output uses (`STALE_S`). The gateway adds that age to the headline, so `/v1/swings` and the tab's title have it too. The banner and the panel add it to the alarm's text.

**Test.** `test_cn20_*` in `tests/gateway/console/test_screens.py`.

**Cost.** A headline can end in "(60 s ago)". The logged text of an alarm is unchanged.
