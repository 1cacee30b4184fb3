# IN122: three decimals after a point were read as thousands

**Found by** a model that tested the fixes of the file readers.

**How it showed.** Beside frequencies with decimal commas, `39.993` MW turned a 6 MW alert into a 6,001 MW emergency. A table in mHz with decimal commas was refused.

**Cause.** The fix of IN88 trusted the mark of frequencies near 50 or 60 alone.

**Fix.** A power that would be 10,000 to 99,999 MW is refused. Deviations show the decimal mark too. The summary shows how a value with thousands was read.

**Test.** `test_in122_*` in `tests/phasor/readers/test_plain_tables.py`.

**Cost.** A system's load that is written as `39,993` must be saved without the separator.

**Ended by** [the signal map](../signal-map.md). A mark that may be for thousands is refused unless its own column shows what it is, or `--decimal` says. `tests/phasor/readers/test_plain_tables.py` shows it.
