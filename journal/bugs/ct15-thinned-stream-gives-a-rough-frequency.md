# CT15: a thinned stream with integer frequencies gives a false frequency

**Found by** the tester of streams and recordings, a model. It is **open**.

**How it shows.** A concentrator makes 10 frames a second of 25, or 25 of 60, by taking the newest. At 40 mHz off nominal, a ringdown then gets no estimate, or a calm grid has a swing at 5 Hz.

**Cause.** An integer frequency is read from the angle's slope, and these angles are unevenly timed.

**No fix has been tried.** Their error is about as large as a noisy PMU's. A plain limit on it would make such a PMU change between two readings of unlike noise, from window to window.

**Test.** `test_ct15_` in `tests/known/test_swings.py`.
