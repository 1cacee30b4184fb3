# ES62: one swing raised five alarms, and three cleared while it lasted

**Found by** the model that tested the fixes to the watch for swings, on case 7 of the public contest.

**How it showed.** Beside the confirmed alert, one area's unconfirmed alarm rose and cleared three times in 20 s.

**Cause.** The alarm was `growing`, and stated the size that the few areas which saw growth confirmed: 3 to 4 MW, where the same record confirmed 10 to 12 MW. So it stood for that area's 19 MW in some windows, and not in others.

**Fix.** A growing alarm states the largest size that its window confirms of that swing. Its level goes by the growing notice, as before.

**Test.** `test_es62_*` in `tests/alarms/test_one_swing.py`.

**Cost.** None.
