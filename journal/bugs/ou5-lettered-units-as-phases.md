# OU5: three lettered units are taken for phases

**Found by** the tester of public recordings and layouts, a model.

**How it showed.** The currents `UNIT A`, `UNIT B` and `UNIT C` were read as one line, so a swing of 16 MW on the second was `quiet`.

**Cause.** Any whole set of letters counted as phases.

**Fix.** It is partly fixed. Letters after `UNIT`, `BAY`, `FEEDER` or `CIRCUIT` name lines, unless the station's voltages have phases too. After any other word, as in `GEN A` or `LINE A`, they are still phases, until a map gives each its quantity. Only the angles can tell, and a stream's terminals are fixed by its configuration. The area could judge the first frames, and store its verdict as rows of the map. That would end JS17 too.

**Tests.** `test_ou5_` in `tests/phasor/test_every_phasor.py`, and for the open part in `tests/known/test_inputs.py`.

**Cost.** Three true phases that are named `FEEDER A` to `FEEDER C`, beside one voltage, count as three lines until a map drops two.
