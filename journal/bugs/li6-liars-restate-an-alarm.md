# LI6: liars restated and cleared an honest area's alarm

**Found by** the model that tested lying areas.

**How it showed.** A liar who joined the alarm of a growing 100 mHz swing turned its text into a poorly damped 6 mHz. A confirmed
echo then cleared it, 92 times in 200 s.

**Cause.** The alarm was worded by its newest claim, and was cleared if that wording was covered.

**Fix.** It is worded by the gravest of its areas' claims. It is cleared or shelved only if that holds for each area's own claims
of the last 30 s.

**Test.** `test_liars_cannot_clear_the_alarm_of_a_swing_that_goes_on` and the next test in `tests/gateway/alarms/test_hidden.py`.

**Cost.** None was seen.
