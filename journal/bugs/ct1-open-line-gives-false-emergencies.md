# CT1: a line that is switched out gives false emergencies

**Found by** the tester of streams and recordings, a model.

**How it showed.** A PMU's only voltage fell to 40 V of noise. From 28 s later every window had `sustained` swings of voltage, which gave 19 false emergencies in 96 s and crowded out a true swing.

**Cause.** A voltage is watched as a share of its own mean. The noise was half of the dead voltage, and was compared with the level that had been learnt while it was live.

**Fix.** `detection/dead_voltages.py` takes dead voltages out before both the slow and the fast search, and their sensors count as unwatched.

- Each station's live voltage is kept with the ambient levels. A voltage under a tenth of that, and under 5 kV, is dead.
- So is one whose white noise is over 1% of it, which covers a line that was open before the area started.
- After any other change by a factor of three, the voltage's ambient level is learnt afresh.

**Tests.** `test_ct1_` in `tests/estimator/detection/test_every_signal.py`. One checks that a true swing of 60% is not taken for noise.

**Rejected.** A rule on noise alone misses an induced voltage, which is smooth but follows another line's current. A rule in volts alone fails for sockets and for values per unit.
Without the limit of 5 kV, a PMU whose scale had been a thousand times too large would stay unwatched once it was put right.

**Open end.** A smooth induced voltage that an area has never seen live is watched as if it were live.

**Cost.** The least and the greatest value of each voltage in each window, and a closer look at those that vary by over 4%.
