# CL81: a live line of 4.16 kV is read with the voltage of 230 kV

**Found by** the model that tested the second fixes of the inputs. The fixes of CL54 and CL71 caused it.

**How it shows.** A PMU measured a bus and a motor at 2,400 V to neutral, and a third voltage of 132,790 V. The motor's 4 MW read 221 MW, and its ripple was reported as a sustained swing of 3.3 MW.

**Cause.** A voltage under 5 kV and under 4% of the station's highest counts as what is induced on an open line, unless its name shows a low level.

**No fix has been tried.** Two such voltages that agree could count as live. The limit is kept, since a dead voltage of 1.5 kV hid a swing of 60 MW without it (CL71).

**Ended by** [the signal map](../signal-map.md). No other voltage stands in unasked. A low voltage is named as dead until the map gives its `rated_kv`. `tests/phasor/test_open_lines.py` shows it.
