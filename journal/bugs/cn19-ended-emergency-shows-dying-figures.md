# CN19: an ended emergency is listed with its dying figures

**Found by** the model that tried the console as an operator would.

**How it shows.** An emergency of 54 MW that nobody acknowledged is listed as "3.8 mHz, 4 MW", with no level or source, and with other areas.

**Cause.** The list has the alarm's last wording, and not its gravest.

**Fix.** `/v1/overview` gives each ended alarm its gravest stage from the alarm log: the highest level, and within it the largest size or the lowest damping. The list and the panel show that stage with its level, time and areas, and any other area that was named as the source.

**Test.** `test_cn19_*` in `tests/gateway/console/test_screens.py`.

**Cost.** None in formats. `/v1/alarms` still gives an alarm as it ended, and its log has every stage. A stage that has left the alarm log cannot be shown.
