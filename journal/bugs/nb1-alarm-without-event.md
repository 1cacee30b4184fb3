# NB1: an unconfirmed alarm can have no event

**Found by** a study of an archive that begins during a forced oscillation of 1.31 Hz and 52 MW. An unconfirmed alert was up for 330 s, and no event was listed. So the swing had no report and no package.

**Cause.** One area reported the swing, at 4 to 6 times its ambient level. An alarm rises on the size in MW. But `Totals.is_event` lists an unconfirmed swing only if some window has ten times the ambient level. With the minutes before it, the same swing is confirmed and has its event. Probably the areas learn the tone as part of their ambient level when their samples begin with it. That part was not traced, and no live cluster was tried.

**Open.** A swing that raises an alarm should always be an event. That changes when events are listed, so it needs a trial of how many events faulty areas could then add.

**Test.** `test_nb1_*` in `tests/known/test_events_listed.py`.
