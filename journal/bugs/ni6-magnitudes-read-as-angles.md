# NI6: a micro-PMU's magnitudes are read as angles

**Found by** a model that tested streams, recordings and tables as a user would.

**How it showed.** Under headings such as `ASH Voltage0 Magnitude L1MagAng`, a swing of 30 MW gave `quiet`.

**Cause.** The last word, `Ang`, decided what a column held.

**Fix.** A name with both halves gives way to the word before it. L1 to L3 and C1 to C3 are then the three phases. An angle that pairs with nothing is still not counted as unwatched.

**Tests.** `tests/phasor/readers/test_exports.py`.
