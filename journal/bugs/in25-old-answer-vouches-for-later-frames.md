# IN25: an answer from before a change vouched for the frames after it

**Found by** the tester of the input fixes, a model.

**How it showed.** A device's link stalled for 5 s around a change, or its answers took 2.5 s. About 75 acknowledged samples replayed as 100 kV for a true 200 kV.

**Cause.** Since the fix for CL6, an area asks every 2 s while a change bit is up, so an answer can be on its way when the layout changes. Any configuration that equalled the old one released all held frames.

**Fix.** The decoder knows how many frames had come at each request. An answer vouches only for the frames up to the first break after that, and the area asks again at once for the rest. Answers are paired with requests in order, so a lost request costs a round trip and no wrong frame. The repeated request waits up to 10 s for the last one's answer. A configuration's own timestamp was not used, because devices may leave it at 0.

A configuration that is sent unasked can overtake a delayed answer, and be taken for it. So a return to a layout that another configuration has contradicted is believed only at the second answer.

**Test.** `test_an_answer_from_before_a_change_does_not_vouch_for_later_frames` in `tests/phasor/test_layout_changes.py`.

**Cost.** Frames wait for one more answer if a request was on its way at the break.
