# QB6: a voltage alone is read without CFG-3's scale

**Found by** a model that tested the connectors with devices written from the standard.

**How it showed.** 133 kV read as 66 V. With its rating in the map, the PMU counted as dead, and 60 mHz raised no alarm.

**Cause.** CFG-3 was asked for only if a stream had currents.

**Fix.** It is asked for whenever there is a phasor. A device that ignores the request costs 1 s at the first connection over TCP, and 3 s over UDP.

**Tests.** `tests/phasor/test_late_scales.py`.
