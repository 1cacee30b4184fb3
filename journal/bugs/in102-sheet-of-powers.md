# IN102: a sheet titled MW, with values near 60, became six stations

**Found by** a model that tested the clients and connectors.

**How it showed.** A calm grid got two emergencies.

**Cause.** A sheet's title served only as a station's name.

**Fix.** A sheet that is titled as a power, voltage or current is left out, unless a heading in it names a frequency, speed or angle.

**Test.** `test_in102_*` in `tests/phasor/readers/test_headings.py`.
