# CT7: lost frames turn a fast swing into false slow ones

**Found by** the tester of streams and recordings, a model.

**How it showed.** A voltage swung by 3% at 13 Hz, and 3% of its frames were lost. Two minutes gave 7 to 14 false alerts, from 0.5 to 5.2 Hz.

**Cause.** A line across a lost frame misses a fast swing by up to twice its size. Those errors are white noise, of which the ambient level knew nothing.

**Fix.** The fast search works out that noise, from each swing's size and frequency and its signals' share of gaps. The slow search adds it to that quantity's ambient level.

**Test.** `test_ct7_` in `tests/estimator/detection/test_every_signal.py`.

**Cost.** While a signal has both a fast swing and lost frames, a slow swing in it must be larger to be seen. At first that held for the whole area, which was [VS3](vs3-hum-hides-another-sensors-swing.md).

**The same mistake elsewhere.** After all samples had stopped, a swing under 0.15 Hz was still reported from the slow history, at times as `growing`. The model that fixed the alarms found that.
A signal is now searched only if it has a sample in the last 10 s. The test is in the same file.
