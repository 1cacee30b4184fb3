# NH1: a quiet mode of about 2% raises no alarm for minutes

**Partly fixed.** **Found by** a model, on a generator that stays held back. That generator was not run again.

**How it showed.** A mode was published at 1.3% (0.6 to 3.3), and had no alarm in 400 s.

**Cause.** One record with a range that spanned 5%, or without the mode, restarted the wait of three minutes. A faint mode's warning did not count either, unless the votes called it a fall.

**Fix.** Half of the records are now enough, and a warning after healthy records is a fall. [The decision](../ambient-recovery.md) has the figures.

**What is left.** The records themselves may never warn. In 6 of 38 falls of a random mode to 2%, no alarm rose within 400 s. The three that were read were faint modes among five or six, with ranges such as 2 to 14%. A steady mode of 2.2% at 0.17 Hz had no alarm in 760 s on 3 of 5 grids.

**Tests.** `test_nh1_*` in `tests/alarms/test_ambient_alarms.py`, and for what is left, in `tests/known/test_ambient.py`.
