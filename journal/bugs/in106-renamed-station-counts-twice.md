# IN106: a renamed station, or one in capitals in the next file, counted twice

**Found by** a model that tested the clients and connectors.

**How it showed.** Six stations gave 12 areas, no certified mode, and an alert that half the grid was unseen.

**Cause.** Sensors were joined by their exact name and heading.

**Fix.** Case and `(Hz)` no longer matter. Within a file of frames, a station that keeps its IDCODE takes its last name, as in a live area.

**Test.** `test_in106_*` in `tests/phasor/readers/test_headings.py`.

**Cost.** A station that is renamed between two files still counts twice, as devices may share an IDCODE. `--area-map` can join them.
