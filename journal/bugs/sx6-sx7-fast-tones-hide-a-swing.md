# SX6 and SX7: harmless fast tones hide another fast swing

**Found by** the tester of heavy use, a model.

**How it showed.** Beside a tone of 80 mHz at 19 Hz on 14 PMUs (SX6), or beside two such tones (SX7), a swing of 0.6% of voltage at 8 Hz was in 0 of 26 windows. `watched` claimed 0.16%.

**Cause.** The search above 5 Hz took only a stream's 12 clearest signals, even if all showed one tone, and kept two swings, by their size over the ambient level.

**Fix.** Both caps are gone. All signals are searched together, in one round for each swing, until none has a peak left.
The only cap is now the report's four places, in `detection/room.py`. It keeps what would raise an alarm by the default limits, and raises the area's least sizes to what it left out.
An area's first window had the same mistake: it looked back for a fast swing that had come and gone only if none was there now.

**Tests.** `test_sx6_` and `test_sx7_` in `tests/estimator/detection/test_bands.py`, and the cases `tones` of the property test in `tests/estimator/detection/test_every_signal.py`.

**Tried.** The first ranking put slow warnings before fast ones. With lost frames (CT7), four false slow warnings then took the place of a true swing of 60% at 13 Hz.
Ranking by the cluster's own limits was not built, as `audit` could then not repeat a report from the samples alone.

**Cost.** A padded spectrum of each signal that has a peak, in place of 12.
