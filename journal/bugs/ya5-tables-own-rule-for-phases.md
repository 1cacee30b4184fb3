# YA5: tables have their own rule for phases

**Found by** the model that tested the answers and connectors.

**How it showed.** The cases of XI5 and XI6 still showed in a CSV file: a swing of 16 MW between two feeders was `quiet`.

**Cause.** `_by_angles` in `phasor/readers/phasors.py` was a second copy of the rule, which those fixes missed.

**Fix.** Tables now call the rule in `phasor/codec/trios.py` for their currents.

**Cost.** None.

**Test.** `test_ya5_*` in `tests/phasor/readers/test_table_phases.py`.
