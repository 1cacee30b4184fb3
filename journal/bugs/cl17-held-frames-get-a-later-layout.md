# CL17: held frames were stored under a configuration that came after them

**Found by** the tester of the clients and connectors, a model.

**How it showed.** One configuration datagram was lost in the minute before a change. That minute's 1,800 frames replayed as 400 kV for a true 200 kV.

**Cause.** The decoder took all held frames with the same bit for frames of the new configuration. That is right for a device that raises its bit after a change, and wrong for one that raises it before.

**Fix.** A changed configuration waits for the next frame. It is used only for held frames that no edge or gap parts from that frame. The others are dropped and reported. Giving them the old layout was not taken: a device of the other kind, whose configuration at the change is lost and whose next one comes as its bit falls, sends the same bits and configurations in the same order. In the same trial no sample is now wrong, and the doubtful minute is not acknowledged.

**Test.** `test_a_configuration_that_is_sent_at_a_change_is_not_for_the_frames_before_it` and the seeded mix in `tests/phasor/test_layout_changes.py`.

**Cost.** Held frames come one frame later after a change. Frames that could have either layout are lost (see CL18).
