# WB9: a restart can raise an alert for an alarmed swing's harmonic

**Found by** the tester of the console, a model.

**How it showed.** It was seen once: an alert for 0.89 Hz, which the emergency already listed as its harmonic.

**Cause.** It was not traced. Probably the harmonic was warned of while its swing was still `oscillating`, which the test shows to be enough.

**Fix.** A harmonic is excused for five windows after its area last warned of the swing. Windows in a gap of under a minute no longer count among them. The live case was not repeated.

**Cost.** Another swing that begins at that very frequency during the gap alarms up to 8 s later.

**Test.** `tests/alarms/test_harmonics.py`.
