# WA5: CFG-3's corrections are ignored

**Found by** the tester of the clients and connectors, a model.

**How it showed.** A scale or angle adjustment that only CFG-3 gives is ignored, unless some station of the stream has two voltages or two currents.

**Cause.** CFG-3 is asked for only to settle names and components.

**Fix.** It is open. It could be asked for wherever there is a current, but some devices hang up at the request.

**Tests.** `test_wa5_` in `tests/known/test_inputs.py`.
