# WA5: CFG-3's corrections are ignored

**Found by** the tester of the clients and connectors, a model.

**How it showed.** A scale or angle adjustment that only CFG-3 gives is ignored, unless some station of the stream has two voltages or two currents.

**Cause.** CFG-3 is asked for only to settle names and components.

**Fix.** CFG-3 is asked for wherever there is a current, and is used if it comes. Some devices hang up at the request, so the tries are counted.

**Tests.** `test_wa5_` in `tests/phasor/test_every_phasor.py`.

**Tried first.** A CFG-3 that corrected nothing was dropped, so that its longer names would not undo the settings. That left [XI3](xi3-new-correction-in-cfg-3-comes-too-late.md), and caused [XI1](xi1-adjustment-in-cfg-3-undoes-a-map.md) and [XI2](xi2-file-loses-the-names-of-its-cfg-3.md).

**Cost.** A device that ignores the request starts 1 s later, or 3 s over UDP.
