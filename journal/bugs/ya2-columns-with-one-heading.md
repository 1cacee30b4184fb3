# YA2: columns with one heading overwrite each other

**Found by** the model that tested the answers and connectors.

**How it showed.** Three currents with one heading became two lines, and six columns of MW became one. A swing of 40 MW on a lost one was `quiet`, with no warning. Release 0.7.0 does the same.

**Cause.** `wire_station` in `phasor/readers/phasors.py` kept the terminals by name, and gave every further namesake the same second name.

**Fix.** They are kept in a list, and numbered. Three currents with one heading are one line's phases if their angles say so.

**Cost.** None.

**Test.** `test_ya2_*` in `tests/phasor/readers/test_table_phases.py`.
