# IN10: the wrong column was taken as the time

**Found by** the model that tried files as a user would make them.

**How it showed.** A station `Latimer` was lost or got the file refused. A logger's `Received time` gave a peak of 26 mHz for 18.4.

**Cause.** Names alone decided, and the first of two clocks stood for both.

**Fix.** `readers/clocks.py` ranks columns by whether time is a word of the name and whether the values run one way. Of two clocks for the same values, a time of arrival comes last, and clearly more even steps come first.

**Test.** `test_in10_*` in `tests/offline/test_user_files.py`, and the neighbouring cases in `tests/phasor/readers/test_guesses.py`, the seeded mix in `tests/phasor/readers/test_mixed_forms.py`.

**Cost.** It passed over a file's only clock for a time error, until IN73. Evenness is judged from the first 100 rows.
