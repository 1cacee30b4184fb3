# CL52: a renamed station became a second sensor

**Found by** a tester, a model, as a lead. It was shown in a test, and not on a live cluster.

**How it showed.** When a station got another name, or a late CFG-3 gave its whole name, the windows that held the change had two sensors for it, each with a part of the samples. The manual says that it keeps its history.

**Cause.** A sensor was known by its IDCODE and its name together.

**Fix.** Within one stream, a station whose IDCODE is its own stays one sensor, under its newest name. Names still decide where stations share an IDCODE, or where a name has moved to another IDCODE, since joining those could splice two places.
Terminals have only their names, so a renamed one starts afresh, as before. The manual now says so.

**Test.** `test_cl52_a_renamed_station_stays_one_sensor` in `tests/phasor/test_buffer.py`.

**Cost.** None was measured. Only a span with two configurations of one stream takes the new path.
