# CL56: the stand-ins of `up --play` made a swing, and hid a source

**Found by** a model that tested the clients and connectors. Its details were lost, so these cases come from comparing the fix of IN81 with 0.5.0, on the frames that `--play` sends.

**How it showed.** A calm table whose Mvar was missing for half a second in every two gave eight events, two of them sustained. One lost second of voltage or Mvar cost a swing of 60 MW its source, 12 s later. Neither happened in `analyze` or in 0.5.0.

**Cause.** Since the fix of IN81, lost Mvar became 0, which is a step. Half a second of losses replaced the angle for a whole piece of 600 s.

**Fix.** A stand-in is a line between the true values, or the last of them, also across pieces. The angle is replaced only in the seconds that lack something, where over half a second is lost within 5 s on each side.

**Test.** `test_cl56_*` in `tests/simulator/test_sensors.py`.

**Cost.** Rarer losses, under 5% of the samples, stay gaps in the power.
