# ZR1: an alert's swing comes back as an earlier emergency

**Fixed** by [carrying late reports unchanged](../late-reports-unchanged.md), apart from entries that have no windows. Each late window keeps its own size, and the level is the one that those windows reach. The tests are in `tests/gateway/alarms/test_late_as_on_time.py`.

**What is left cannot be known.** An area of 0.8.0 sends the same entry for a swing that was at its peak for three windows, and for one that stayed there. The second needs an emergency (P6), so both get one, and its text says that only the peak is known.
Letting the alarm of its own time stand for it would hide the second case, since the late areas may be those in which it was largest. The rest of this file describes the earlier design.

An area that owes over 500 entries also keeps only peaks. Warnings have 500 of their own, which is about four hours of swinging, so healthy swings do not use up their room (`test_zr1_…` in `tests/protocol/test_owed.py`).

**Found by** the model that checked clients' requests against every promise.

**How it shows.** In a cluster of 20 areas with no liars, two short circuits struck during a tone of 9 mHz. Its alarm was an alert throughout. Six areas were cut off for 690 s, and on their return two confirmed "Earlier swing" emergencies rose for that tone, at 36 mHz. One rose on a second grid, and release 0.7.0 raised three. After a cut of 95 s, none rose.
But a long cut is not needed. In [the check of 0.8.0](../check-of-0.8.0.md), two centres with standbys were cut apart for 25 s during such a tone. An emergency that was "Known 16 s late" then rose beside the tone's alert. That was seen once.

**Cause.** A fault adds to a tone's notices for three or four windows, and an emergency needs five. But `Owed._add_old` and `Spells._join` keep only a spell's span and its largest size, and `Evidence._earlier` counts every window of the span at that size. The alert of its own time is then too low to stand for it.

**Test.** `tests/known/test_level_of_earlier_swings.py`.
