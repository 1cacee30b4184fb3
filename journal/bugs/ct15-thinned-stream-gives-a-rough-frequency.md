# CT15: a thinned stream with integer frequencies gives a false frequency

**Found by** the tester of streams and recordings, a model.

**How it shows.** A concentrator makes 10 frames a second of 25, or 25 of 60, by taking the newest. At 40 mHz off nominal, a ringdown then gets no estimate, or a calm grid has a swing at 5 Hz.

**Cause.** An integer frequency is read from the angle's slope, and these angles are unevenly timed.

**Fix.** The usual rates are multiples of 5, so the errors of timing repeat five times a second. `_retimed` in `phasor/frequency.py` fits them against the reported frequency. If they explain a fifth of the difference, it moves the angles to their stamps.

At 40 mHz off nominal, the error fell from 3.1 to 0.10 mHz rms for 25 frames of 60, and from 8.0 to 0.17 for 25 of 30. A stream that is not thinned kept its 0.07.

**Rejected.** Falling back on the report would make a noisy PMU change between two readings from window to window. Mending the slope and not the angle missed 10 frames of 25, whose error shows only at a window's ends.

**Test.** `test_ct15_` in `tests/phasor/test_every_phasor.py`.

**Cost.** Reading 28 s of 100 sensors with integer frequencies took 10.1 ms against 7.7, in one run on a busy core. Rates of 12 or 24 are not mended.
