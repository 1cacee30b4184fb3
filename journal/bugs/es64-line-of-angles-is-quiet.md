# ES64: an outage that was filled with lines was `quiet` if the angles had two decimals

**Found by** the model that tested the last fixes to detection. The fix of [ES23](es23-coarse-sensors-look-frozen.md) widened it from frequencies in three decimals to those in two.

**How it showed.** Lines filled 60 s of the frequencies and angles of ten stations, while a swing of 30 mHz ran. In 4 of 6 runs, records said `quiet` through most or all of the outage. A file with angles alone had the same fault.

**Cause.** A coarse frequency is replaced by the angle's slope. The slope of a rounded line flickers between a few values, which passed for the noise of a live sensor.

**Fix.** `frequency._lines` finds where only rounding bends an angle, at lags from one sample to 1 s, over 4 s. For steps over 0.01 degrees, both times grow with the root of the step, since a live angle needs longer to leave the line.
There, a frequency that is read from the angle is missing, unless the reported one still rises and falls. A station with only an angle gets the line's mean slope, and so is treated as any repeated value is.

**Measured.** With angles in two decimals, every window from 4 s into the outage says `too_few_areas`, in 4 runs each with frequencies in two and in three decimals. So it does in 2 runs each with angles alone, unwrapped, or in radians.
With angles in one decimal, it takes up to 14 s. No line was found in 4,032 windows of live sensors, at the usual ambient level or 0.3 of it, with angles in one, two or four decimals, nor in 51 windows of mains recordings.

**Test.** `test_a_rounded_line_of_angles_is_not_quiet` and the next, in `tests/signals/test_pace.py`.

**Cost.** On a grid with a tenth of the usual ambient level, a live sensor's angle in one or two decimals passed for a line in about 1% of windows or fewer. A window takes 0.7 ms more for 30 sensors that are read from their angles.
