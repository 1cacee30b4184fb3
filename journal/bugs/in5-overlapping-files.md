# IN5: overlapping files counted a station twice, or mixed two

**Found by** the model that tried files as a user would make them.

**How it showed.** Two exports of one event gave twelve areas and no source. Two stations of one name gave modes that do not exist.

**Cause.** The share of time that overlapped decided, and the larger of two values was taken, which rectifies a swing.

**Fix.** `readers/overlaps.py` compares the frequencies over the whole overlap, 10 s at a time, in every format. They are two stations if a tenth of any piece differs by more than rounding. Different lines no longer part them, since IN78. Of two values that agree, the first is used.

**Test.** `test_in5_*` in `tests/offline/test_user_files.py`, and the neighbouring cases in `tests/phasor/readers/test_guesses.py`, the seeded mix in `tests/phasor/readers/test_mixed_forms.py`.

**Cost.** The overlap is read once more. It split copies that were not at 30 rows a second, until IN67. Exports of one station at different rates may still count as two, and stations that agree throughout their overlap count as one.
