# IN11: a place name was taken for a quantity

**Found by** the model that tried files as a user would make them.

**How it showed.** `Flag Creek` and `Freq Richmond VA` were lost without a word.

**Cause.** A word in the name decided, whatever the values were.

**Fix.** A label that rests on the name alone gives way if the values are near 50 or 60 and its station has no other column. A leading word for frequency then beats a word at the end. Tags are judged in the same way.

**Test.** `test_in11_*` in `tests/offline/test_user_files.py`, and the neighbouring cases in `tests/phasor/readers/test_guesses.py`, the seeded mix in `tests/phasor/readers/test_mixed_forms.py`.

**Cost.** It read `F1 MW` and `Tie MW` as frequencies, until IN65 and IN68 narrowed it.
