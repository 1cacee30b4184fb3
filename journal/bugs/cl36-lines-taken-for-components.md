# CL36: lines named `L2` and `L3` were never watched

**Found by** the third model that tested the clients and connectors.

**How it showed.** Without CFG-3, a swing of 60 MW on the last of `L2` and `L3`, or of `LINE 2` and `LINE N`, was named in no window, and no problem was reported. Release 0.5.0 has it too.

**Cause.** Any two marks but 1 and 2, or two letters, were taken as components, even sets that no device sends for one line.

**Fix.** Marks that stand alone, or after a word such as `LINE`, are components only as a whole set of three. A station that has a voltage and currents, and no terminal, is a problem of its area.

**Test.** `test_cl36_*` in `tests/phasor/codec/test_components.py`.

**Cost.** Two phases named only `L1` and `L3` count as two lines, as `L1` and `L2` already did.
