# IN98: marks of bad samples in `Flag`, `Status` or `DataValid` were ignored

**Found by** a model that tested the clients and connectors.

**How it showed.** A marked test signal raised an emergency.

**Cause.** As STAT words, 0 and 1 are both good. `DataValid` was taken for the flag of a station named Data.

**Fix.** A status of only 0 and 1 is refused, as it may also be a breaker or a trigger. `DataValid` is a quality.

**Test.** `test_in98_*` in `tests/phasor/readers/test_headings.py`.

**Cost.** Such a file needs another heading, or `--status decimal`.
