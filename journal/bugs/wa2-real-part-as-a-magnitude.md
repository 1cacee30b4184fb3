# WA2: a real part is read as a magnitude

**Found by** the tester of the clients and connectors, a model.

**How it showed.** Steady voltages with the phases `+r` and `+i` raised a false emergency.

**Cause.** COMTRADE's phase field was not read for this.

**Fix.** Both parts are left out, and a warning names the cause.

**Tests.** `test_wa2_` in `tests/phasor/readers/test_every_column.py`.

**Cost.** Such phasors are still not watched.
