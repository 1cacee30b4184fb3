# CT2: a concentrator that loses a voltage hides the sound copy

**Found by** the tester of streams and recordings, a model.

**How it showed.** The first of two concentrators sent NaN for a PMU's voltage, with a good frequency. A swing of 3% in the second one's copy was `quiet`, and replays as tables lacked the voltage.

**Cause.** `Copies` chose each instant's copy by its frequency alone.

**Fix.** Two usable copies fill each other's gaps, quantity by quantity. Where neither has a frequency, the fuller one is taken. Windows, audits and tables share this code.

**Tests.** `test_ct2_` in `tests/phasor/test_copies.py`, and the cases with a copy in `tests/estimator/detection/test_every_signal.py`.

**Cost.** None while the copies are the same bytes.
