# CT4: playback drops the voltage of a station with no line

**Found by** the tester of streams and recordings, a model.

**How it showed.** A 3% swing there was `quiet`, if another station of the area had a line.

**Cause.** Only the terminals' voltages were then sent.

**Fix.** The other stations' voltages follow the terminals'.

**Tests.** `test_ct4_` in `tests/phasor/test_every_phasor.py`.

**Cost.** Unpacking reads such an area once more, to find those stations.
