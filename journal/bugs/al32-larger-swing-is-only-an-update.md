# AL32: a far larger swing within 0.03 Hz of an acknowledged one is only an update

**Found by** the model that tested the last fixes to the alarms. It is the case of [AL25](al25-forced-alarm-hides-a-larger-swing.md) at a smaller distance, and shows in 0.5.0 too.

**How it shows.** Six of ten areas (f = 1) have a tone of 25 mHz at 0.70 Hz, and its emergency is acknowledged. Two others then swing by 300 mHz at 0.722 Hz. The alarm is
`updated` to 300 mHz, and stays acknowledged. One such area alone raises an alarm of its own, so a liar who agrees with it takes that announcement away.
`docs/alarms.md` says that such a swing is announced once it is over four times the alarm's size, and that a second swing cannot stand for itself.

**Cause.** The two are the same swing by frequency, so the second gives the alarm its size, and `Cover` then finds the claims told. `_is_new_danger` in `alarms/judge.py` does not look at the size.

**Fix.** An acknowledged alarm escalates once its swing is over four times the size that was acknowledged, in mHz or in MW that are noticeable, for as many windows as would raise it. Without that wait, a swing that also became large escalated twice within 10 s. The alarm keeps that size through its updates, so a swing cannot get there unheard in steps.

**Test.** `test_al32_*` in `tests/gateway/alarms/test_hidden.py`.

**Cost.** An acknowledged alarm calls the operator again when its own swing has grown that much, as a `low_damping` alarm does at a far larger ringdown. Alarms have two more fields.
