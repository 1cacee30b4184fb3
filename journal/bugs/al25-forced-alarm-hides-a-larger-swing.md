# AL25: a forced swing's alarm hides a far larger swing beside it

**Found by** the model that tested the second set of fixes to the alarms.

**How it showed.** Six of ten areas had a tone of 25 mHz at 0.70 Hz, with an acknowledged emergency. Two others then swung by 300 mHz at 0.742 Hz, and no alarm
rose in a minute. One such area alone raised its alarm, so liars could hide an honest area's swing by agreeing with it. That broke P6.

**Cause.** The fix of [CN3](cn3-ringdown-counted-into-a-tone.md) let a `forced` alarm count with the largest size that a claim's own window confirmed within 0.05 Hz, for any area and for any length of time.
That size was the second swing's, which so stood for itself. An emergency that was not acknowledged did the same with the last 30 s.

**Fix.** In `alarms/cover.py`, a swing beside an alarm no longer adds to its size. The window's own size counts only for an area that has reported the tone, and only while
that area's own loud claims are fewer than the four windows that any unconfirmed alarm needs. Step 3 of the proof in `docs/alarms.md` now covers this exception.

**Tried or considered.** To count the windows with a large confirmed size would let liars decide how long the exception lasts.

**Test.** `test_a_forced_alarm_does_not_hide_*` in `tests/alarms/test_one_swing.py`. `test_a_faults_moment_*` there, and the `forced` scenario's tests, keep CN3 closed.

**Cost.** A ringdown that keeps an area over four times the tone's stated size for four windows raises an alarm.
