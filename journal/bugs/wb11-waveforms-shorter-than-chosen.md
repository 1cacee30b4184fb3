# WB11: the waveforms are shorter than their selector says

**Found by** the model that tested the console in a browser.

**How it showed.** With "10 min" and "to 120 Hz", the waveforms and their export covered 75 s. The tester also saw an "acknowledged" row repeat older figures, and the cards say for a second after a restart that no damping had been measured.

**Cause.** The Waveforms view shortens the span to what the API gives at that rate, and leaves the selector as it was. The other two were not traced, and have no test.

**Fix.** The selector offers only the spans that the rate allows, and shows the one in use. The tester's two other sightings have still not been traced.

**Test.** `test_wb11_*` in `tests/gateway/console/test_screens_and_time.py`.
