# IN103: any column in Hz was a station

**Found by** a model that tested the clients and connectors.

**How it showed.** A mode meter's 0.25 Hz raised a split emergency. Limits and frequency errors counted as areas.

**Cause.** Any small value in Hz was taken for a deviation.

**Fix.** Beside absolute frequencies, a deviation must follow one of them, and must not be that of a station that has one. An upper or lower limit is another quantity.

**Test.** `test_in103_*` in `tests/phasor/readers/test_headings.py`.

**Cost.** An island that alone is given as a deviation is left out, with a warning.
