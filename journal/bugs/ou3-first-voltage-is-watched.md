# OU3: a station's first voltage is watched, whatever it is

**Found by** the tester of public recordings and layouts, a model.

**How it showed.** A field voltage that came first raised a false emergency. The 2 kV on an open line gave a false swing, or hid one of the live voltage.

**Cause.** The main voltage was chosen by its component and its place alone.

**Fix.** In a table, a voltage under 5 kV gives way to one over three times as high. In frames, the next live voltage serves in each sample in which the first is dead, by the rule that lines already had. A `rated_kv` in the map keeps a low voltage.

**Tests.** `test_ou3_` in `tests/phasor/readers/test_every_column.py` and `test_every_phasor.py`.

**Cost.** A station still has one watched voltage. In a table, the choice holds for the whole file. A stream's station that has several voltages and no line now has them all decoded.
