# OU1: a name in brackets is lost

**Found by** the tester of public recordings and layouts, a model.

**How it showed.** With `MW (Ash)`, a swing of 16 MW was `quiet`. Four columns such as `Frequency (Ash)` became one area.

**Cause.** Any bracket after a known quantity was taken for an unknown unit.

**Fix.** Brackets that tell otherwise equal headings apart hold names. So do those after `MW` or `Mvar`, which are units already. A variant of such a file had a second row with only the time's unit, which was taken for the names. A row of nothing but units now names no station. Passing over every row that is empty above the values failed, since a historian puts its tags above the times.

**Other options.** Taking every unknown bracket for a name would read `(Vpeak)` as volts. A list of what looks like a unit would never be whole.

**Tests.** `test_ou1_` in `tests/phasor/readers/test_every_column.py`.

**Cost.** None.
