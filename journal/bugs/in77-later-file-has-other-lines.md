# IN77: a station's power was dropped if a later file listed other lines

**Found by** the third model that tested the clients and connectors.

**How it showed.** A swing of 60 MW gave no event and no warning, when the second of two exports had the station's lines in another order, or one more or fewer. A change of configuration in a `.c37` file did the same. Release 0.5.0 has it too.

**Cause.** `Recording.terminals` took a source's terminals only if their whole list was that of the first file.

**Fix.** `readers/line_ends.py` gives a sensor the terminals of all its files, and places each by its name.

**Test.** `test_in77_*` in `tests/phasor/readers/test_line_ends.py`.

**Cost.** A line that is renamed between files counts as two, each with half the samples.
