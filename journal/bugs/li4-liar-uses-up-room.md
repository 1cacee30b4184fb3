# LI4: one liar used up an honest area's room for alarms

**Found by** the model that tested lying areas.

**How it showed.** An area read its steady swing at 0.698 and 0.702 Hz. A liar's alarm at 0.67 Hz took in only the first reading,
so the swing filled both places, and a second swing of 300 mHz got no alarm.

**Cause.** An area's room was counted by the frequencies of its alarms, which a liar can choose.

**Fix.** An unconfirmed alarm keeps each area's own frequency, in `area_hz`, and that says which of the area's claims it is about.

**Test.** `test_a_liar_cannot_use_up_an_areas_room_with_an_alarm_at_the_edge_of_its_swing` in
`tests/gateway/alarms/test_hidden.py`.

**Cost.** Random decoys share alarms a little less. Ten minutes of them from 40 areas gave 306 to 377 changes on 12 seeds, against
299 to 381. One test had the old count of its seed, 336, as its limit. It now has the new count, 341, and also checks the rule
itself: an area joins two alarms in two minutes at most.
