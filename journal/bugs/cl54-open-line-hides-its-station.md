# CL54: an open first line hid a swing on its station's other lines

**Found by** a model that tested the clients and connectors.

**How it showed.** Records said `quiet` through a swing of 60 MW, in streams and in files.

**Cause.** Every current of a stream was read with the station's first voltage, and so was any current of a table that had no voltage of its name. On an open line that voltage is zero or noise, and so was the power. Exactly zero also dropped the station's frequency.

**Fix.** A stream's current takes the voltage of its name, as a table's did. In both, another voltage stands in while that one is dead. The choice follows from the frames alone, so `audit` and a restarted area choose as the area did. [CL70](cl70-voltages-that-take-turns.md), [CL71](cl71-own-voltage-dead-over-1-kv.md) and [CL72](cl72-frequency-without-a-voltage.md) narrowed this fix. In a table, a dead voltage without a unit no longer gets its unit from its noise.

**Test.** `tests/phasor/test_open_lines.py`.

**Cost.** A stand-in of another level scales the power by the ratio of the levels. That also happens to a live voltage that passes for dead: one under 5 kV, or 1 kV in the cases that CL71 lists, beside one 25 times as high.
An open line that reads 4% or more, or 5 kV, still serves the currents that have no voltage of their name. A station with several voltages takes longer to decode.

**Ended by** [the signal map](../signal-map.md). A current is read only with the voltage that its name or the map gives it, or while all that it may have agree. `tests/phasor/test_open_lines.py` shows it.
