# JE23: a voltage that hunts slowly in steps is dropped as switching

**Found by** a model that read the journal and the manual, and then tried it.

**How it showed.** Steps of 3% each 12 s gave `quiet` in 70 of 70 records, although `watched` claimed 0.16% from 0.02 Hz.

**Cause.** Jumps were kept only if four of them went evenly up and down within one window's 28 s.

**Fix.** Each signal's jumps are remembered for another 75 s, which covers 0.02 Hz. That alone left 40 records `quiet`: between two jumps, the signal seemed to have become quieter, so its level was learnt afresh, from the swing. A level is now kept while its slow filters are stirred.

**Test.** `test_je23_` in `tests/estimator/detection/test_bands.py`.

**Cost.** The first three jumps still pass for switching, so such a swing is named about a cycle later than a smooth one. Slow jumps that are not even are still dropped, as taps and capacitors make those all day.
