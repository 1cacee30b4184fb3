# AL15: after an outage, a ringdown joins the event of a tone that has stopped

**Found by** the model that tested the second set of fixes to the alarms, as a lead from the code. It was shown in a unit test only.

**How it showed.** A tone of 30 mHz stopped during an outage of 200 s. A ringdown at its frequency just afterwards made its event last through the outage, with a peak of 90 mHz and without `cut_short`.

**Cause.** A steady swing's event waits up to ten minutes for the grid to be seen again, and took any sighting at its frequency.

**Fix.** The event goes on as before. But if the swing ends without having been steady or growing again, the tracker ends the event at the outage, and gives the later windows an event of their own.

**Tried or considered.** To take only steady sightings after an outage would split every tone's event, as a tone is only `oscillating` in its first windows.

**Test.** `test_a_ringdown_after_an_outage_*` in `tests/events/test_tracker.py`.

**Cost.** The two are shown as one event until 20 s after the ringdown. A swing that is still seen about 70 s after the outage stays in the tone's event. The tracker's version has risen, so gateways work their events out again.
