# YA1: a slow first answer renames a device's channels

**Found by** the model that tested the answers and the connectors.

**How it showed.** A map scaled a current by -5 under CFG-2's name. If the device took 1.7 s over its first answer, or two requests were lost, the connection had CFG-3's longer name, and a line of 300 MW read -60 MW. Release 0.7.0 did the same.

**Cause.** After a second without an answer, CFG-3 is asked for too. The fix of [XI1](xi1-adjustment-in-cfg-3-undoes-a-map.md) chose the names at that request, when no CFG-2 had come.

**Fix.** The choice then waits for the first CFG-2, which also renames a CFG-3 that came before it. If only CFG-3 has come, CFG-2 is asked for again before the data is started, and over UDP every 30 s after that. In the tester's six live streams, no replayed row was wrong.

**Cost.** A device that answers only with CFG-3 starts 0.25 s later, or 0.75 s over UDP. Until some CFG-2 comes, its names cannot be known, so CFG-3's are used, and `status` names the map's rows that match nothing.

**Tests.** `test_ya1_` in `tests/phasor/codec/test_cfg3_names.py`.
