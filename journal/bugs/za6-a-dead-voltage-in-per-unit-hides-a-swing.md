# ZA6: a dead voltage in per unit hides a swing

**Found by** the model that tested the answers and connectors.

**How it showed.** A station's first voltage was 0, and a swing of 3% in its second was `quiet`. Release 0.7.0 does the same.

**Cause.** `_live` compared only voltages in V or kV.

**Fix.** Among voltages in per unit, one gives way to another that is over three times as high.

**Test.** `test_za6_*` in `tests/phasor/readers/test_table_channels.py`.
