# IN1: absent COMTRADE rows were closed up

**Found by** the trials of files as a user would make them, by a model.

**How it showed.** With 8% of the rows absent, a mode at 0.400 Hz was certified at 0.442 Hz, beside one that did not exist.

**Cause.** With a declared rate, the reader counted rows, and read neither timestamps nor sample numbers.

**Fix.** The rate gives the step, and the stamps or the sample numbers give the number of steps between rows. Using the stamps as they are was not taken, because a step that is rounded to 33 ms would move a mode by 1%. A 32-bit stamp may wrap. A warning counts the absent rows.

**Test.** The COMTRADE tests and the seeded mix in `tests/phasor/readers/test_mixed_forms.py`.

**Cost.** A file whose stamps contradict its rate is refused until `--rate` is given.
