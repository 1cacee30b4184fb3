# NI2: a limit counts the image of a held swing

**Found by** a model that tested streams, recordings and tables as a user would.

**How it showed.** 10 values a second, held into 30 frames, turned 120 MW at 1.2 Hz into an emergency of 24 MW at 8.8 Hz.

**Cause.** The meter took the frames' rate for the values' rate.

**Fix.** It takes the map's rate, or else the values' beat, as the detector does. Parts above half of that rate are left out, and the rest is corrected for the holding. A switched load also has a beat, so without a stated rate a part goes only if a larger one mirrors it.

**Tests.** `tests/alarms/test_limits_on_streams.py`.
