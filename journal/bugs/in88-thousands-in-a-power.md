# IN88: a power of "1,200" MW was read as 1.2 MW

**Found by** a model that tested the clients and connectors.

**How it showed.** A swing in whole MW above 1,000 was read a thousand times too small, with no warning. So was `1.200` beside decimal commas, and `1 200` was dropped.

**Cause.** Each column chose its decimal mark alone, and a column of whole numbers has none.

**Fix.** The table's frequencies give its decimal mark. In a power, current or voltage, the other mark before three digits stands for thousands, unless the column has fractions with it or the size would be impossible. A comma that nothing explains is refused.

**Test.** `tests/phasor/readers/test_thousands.py`.

**Cost.** A table that mixes both decimal marks is misread if a power has exactly three decimals and stays between 1 and 10 MW in the first rows ([IN122](in122-mixed-decimal-marks.md)).
