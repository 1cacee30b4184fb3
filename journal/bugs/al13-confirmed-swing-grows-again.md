# AL13: a confirmed swing that stops and grows again is not announced

**Found by** the model that fixed AL11, as it looked for the same mistake elsewhere.

**How it showed.** A confirmed `growing` alarm was acknowledged. Its swing stopped for 12 s and grew again, and the alarm stayed acknowledged. Release 0.5.0 has the same rule. It was shown in a unit test only.

**Cause.** Only a change of kind counted as a start of growth. An alarm keeps its kind through a calm, and clears only after 30 s.

**Fix.** An acknowledged alarm escalates when growth comes back after 10 s in which its areas were heard and the swing was gone.

**Test.** `test_a_confirmed_swing_that_stops_and_grows_again_*` in `tests/alarms/test_growth.py`.

**Cost.** A swing that comes and goes must be acknowledged each time that it grows.
