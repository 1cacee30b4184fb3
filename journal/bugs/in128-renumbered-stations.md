# IN128: renumbered stations counted twice

**Found by** a model that tested the fixes of the file readers.

**How it showed.** A concentrator that numbers its stations by position dropped the first. Six stations gave 11 areas and no estimate. A CSV and a `.c37` replay of twins' streams gave 12 areas for six stations.

**Cause.** The fix of OP39 took a station with another IDCODE for another device, and put the stream into a table's names.

**Fix.** A station whose name is unique in its stream is one sensor while that stream's IDCODE stays. A name with a stream is in the area of the same name without it.

**Test.** `test_in128_*` in `tests/phasor/readers/test_plain_tables.py`.

**Cost.** Two devices with one station name and one stream IDCODE, which never overlap and whose streams no file names, are joined, as they were before the fix of OP39.
