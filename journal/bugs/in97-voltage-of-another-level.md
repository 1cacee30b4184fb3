# IN97: a 230 kV line's current was read with the 500 kV voltage

**Found by** a model that tested the clients and connectors.

**How it showed.** A swing of 60 MW read as 130 MW.

**Cause.** A current without a voltage of exactly its name took the first.

**Fix.** It takes one whose name has the same level in kV, in streams too. In a table, the next choice is one whose name begins its own.

**Test.** `test_in97_*` in `tests/phasor/readers/test_headings.py` and `test_components.py`.

**Ended by** [the signal map](../signal-map.md). A current whose name fits none of its station's differing voltages is unwatched, or its table is refused, until the map gives the voltage. `tests/phasor/test_open_lines.py` shows it.
