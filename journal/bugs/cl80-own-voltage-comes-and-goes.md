# CL80: a line's own voltage that keeps dropping out hides its swing

**Found by** the model that tested the second fixes of the inputs. The fixes of CL54 and CL70 caused it.

**How it shows.** A line's own voltage was lost for a quarter of the time, while the bus voltage was sound. Its swing of 60 MW was reported in none of 19 windows, where it had been in 14, and no problem was shown. With losses of 7 to 10%, it was in 10 or 11.

**Cause.** A line is now read with its own voltage. Where voltages take turns, only the samples of the commonest are used, since their steps passed for a swing of 200 MW (CL70). Too few samples then remain.

**No fix has been tried.** A stand-in of the same level could be scaled to the line's own. The two fixes are kept, since CL54 hid all of a station's swings whenever its first line was open, and CL70 raised a false emergency.

**Ended by** [the signal map](../signal-map.md). The line is named as unwatched. If the map gives it a second voltage, each window uses the one with more samples. `tests/phasor/test_open_lines.py` shows it.
