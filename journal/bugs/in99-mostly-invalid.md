# IN99: a column `Valid` that was mostly 0 was read upside down

**Found by** a model that tested the clients and connectors.

**How it showed.** The invalid samples were kept, and raised an emergency.

**Cause.** The more common value was taken as good, whatever the heading said.

**Fix.** In a column whose largest value is 1, a heading such as `Valid`, `Good` or `Invalid` decides.

**Test.** `test_in99_*` in `tests/phasor/readers/test_headings.py`.

**Cost.** `Data Valid` and a column of only zeros still go by the majority, as C37.118's own bit of that name is 0 for a good sample.

**Ended by** [the signal map](../signal-map.md). Where the heading does not say, the table is refused until the map gives the good value. `tests/phasor/readers/test_headings.py` shows it.
