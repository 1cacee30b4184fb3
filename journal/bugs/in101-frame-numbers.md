# IN101: stamps of hh:mm:ss:frame were read as hundredths

**Found by** a model that tested the clients and connectors.

**How it showed.** The rate was given as 100 a second, and every window had too few areas.

**Cause.** The field after a third colon was always a fraction.

**Fix.** The file is refused if that field starts over without reaching 60.

**Test.** `test_in101_*` in `tests/phasor/readers/test_headings.py`.
