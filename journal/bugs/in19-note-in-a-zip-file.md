# IN19: a note made a zip file unreadable

**Found by** the model that tried files as a user would make them.

**How it showed.** A COMTRADE pair beside `notes.txt` was refused.

**Cause.** Members were skipped only by a list of suffixes.

**Fix.** A member that holds no recording, or is too small for one, is left out with a warning. A recording that is damaged or needs an option still refuses the whole file, since its stations would be lost.

**Test.** `test_in19_*` in `tests/offline/test_user_files.py`, and the neighbouring cases in `tests/phasor/readers/test_guesses.py`, the seeded mix in `tests/phasor/readers/test_mixed_forms.py`.

**Cost.** None was seen.
