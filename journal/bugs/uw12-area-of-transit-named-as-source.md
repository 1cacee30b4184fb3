# UW12: an area that the energy only crossed was named as the source

**Found by** the model that made a reliability engineer's trials.

**How it showed.** With no `lines`, four more stations that metered the onward line made their area the source.

**Cause.** An area's supply added up all that its terminals sent, so one flow counted at each station.

**Fix.** Flows alone cannot tell five stations in a row from five units. So a source that no far end corroborates must win by both readings: it must also lead by 15% when each area counts only its largest flow out and in.

**What failed.** A margin of 1.5 named only 96 and 108. With no margin, 103 and 114 were named, but noise would then decide between two readings of one flow.

**Test.** `test_uw12_…` in `tests/estimator/certify/test_sources.py`.

**Cost.** With no `lines`, fewer sources are named. On seeds 900 to 929, which chose the margin, 101 of 180 forced windows were named in place of 110, and 114 of 180 limit cycles in place of 126. None was wrong, and with `lines` nothing changed.
