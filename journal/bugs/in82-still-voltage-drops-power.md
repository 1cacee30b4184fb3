# IN82: a still voltage dropped a table's own MW

**Found by** the third model that tested the clients and connectors.

**How it showed.** With angles relative to one station, and voltages in whole kV, that station's swing of 60 MW gave no event. Release 0.5.0 has it too.

**Cause.** A held voltage phasor spoils power that is worked out from phasors, and the same rule was used on MW that the file gives.

**Fix.** Such a terminal loses only its voltage and angle there. Its power is dropped if that is held too.

**Test.** `test_in82_*` in `tests/phasor/readers/test_line_ends.py`.

**Cost.** None.
