# SW1: a fast swing that wanders raises its alarm again and again

**How it shows.** `bench mains` on the test set of the IEEE Signal Processing Cup 2016 gives 124 alarms in 10 hours, where the manual of 0.6.0 gave 7. All but about seven are fast swings, in 18 of the 60 files.
Spectrograms of six files show real tones of 7 to 50 mHz at 5 to 12 Hz, probably from machines near the socket. Some wander by a tenth of their frequency within seconds. Wuhan's 22 hours have no fast alarm.

**Cause.** Two readings are the same swing within 4%, so each move is a new swing. The limits in mHz are also the same at every frequency, although 20 mHz at 10 Hz turn the angle by only 2 mrad.

**Tried.** Asking for 2.5 mrad of a swing that shows in frequency alone took 191 alarms to 124, and is kept. Twice that would lose the alarm of 100 mHz at 23 Hz.

**Not tried.** A wider tolerance for fast swings in `swing.same_swing`, and limits in mHz that rise with the frequency. Both touch the proofs of P6 and P7, which assume limits that change only at the edges of bands.

**Test.** `test_sw1_*` in `tests/known/test_fast_swings.py`.
