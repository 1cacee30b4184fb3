# IN7: power used the wrong phasor

**Found by** the model that tried files as a user would make them.

**How it showed.** With all phases or sequences in a table, 60 MW was given as 43 to 101 MW, and no source was named.

**Cause.** A station got the first voltage and the first angle that came, and `va1_m` was read as an angle.

**Fix.** A label has a component. `readers/phasors.py` pairs each magnitude with its own angle, prefers the positive sequence, and counts each line once. Finding components by families of names, as for frames, was not taken, because it reads the lines A, B and C as phases.

**Test.** `test_in7_*` in `tests/offline/test_user_files.py`, and the neighbouring cases in `tests/phasor/readers/test_guesses.py`.

**Cost.** Phases under other names gave a wrong power, until IN70.
