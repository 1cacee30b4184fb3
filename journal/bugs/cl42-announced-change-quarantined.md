# CL42: an announced change could have a minute of sound frames quarantined

**Fixed in 0.7.0** by [storing first and ruling later](../store-first.md), whose tests are in `tests/archive/test_doubts.py`. What follows describes 0.6.0.

**Found by** the model that tested the last fixes to the stored samples.

**How it showed.** One station of a `udp-listen` concentrator announced a new scale with its bit, and another gained a phasor meanwhile. Then 50 s more of the whole stream was only quarantined, and never acknowledged. Nothing wrong was stored.
A bit that falls and rises again between two configuration frames does the same.

**Cause.** It came with the fix of CL41. `changes.differ` marked every station as changed if the frames' size differed.

**Fix.** While the number of stations is the same, they are compared one by one. A station that is added or removed still counts as a change of all, since a concentrator may have raised any of their bits for it.

**Still open, as no safe fix is possible.** Say that a bit falls at 4 s, rises at 7 s and falls at 67 s, and that the configurations at 10 s and 70 s each show one change. One device made its changes at 4 s and 67 s, as announced.
Another withdrew its announcement at 4 s, changed at 7 s with the rise, and changed again at 30 s. Their bits and configurations are the same, and a true step in the voltage makes their values the same too.
Storing the first one's frames from 10 to 67 s would store the second one's with the wrong scale, which is CL41. So they stay quarantined, where they can still be replayed.

**Test.** `test_cl42_*` in `tests/archive/test_doubts.py`. The one in `tests/known/test_held_frames.py` shows what is left.

**Cost.** None was found.
