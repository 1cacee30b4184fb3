# IN125: an area map lost a renamed station

**Found by** a model that tested the fixes of the file readers.

**How it showed.** A map with the earlier names matched no station. With an earlier file, each station counted twice.

**Cause.** The fix of IN106 kept only the last name in a file.

**Fix.** A sensor keeps the name that its own frames have. A map may use it, and it links the sensor to the same device in an earlier file.

**Test.** `test_in125_*` in `tests/phasor/readers/test_plain_tables.py`.

**Cost.** The link needs the files in the order of their times.
