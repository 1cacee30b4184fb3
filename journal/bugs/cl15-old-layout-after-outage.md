# CL15: after an outage, a `udp-listen` stream was read with its old layout

**Found by** the tester of the clients and connectors, a model.

**How it showed.** A concentrator came back after 70 s with its stations in another order. 1,438 of one area's 1,680 acknowledged samples were the other's, and the notices named the wrong area.

**Cause.** Such a stream keeps its decoder through a silence, and the silence had hidden the change bit.

**Fix.** After 5 s without a datagram, or a step of over 5 s in the stamps of any live stream, frames are held until a configuration has come. The stamps catch an area that was itself paused. A step of over a day is taken for a wrong stamp. The limit is 5 s and not a minute, because a device that restarts may never raise its bit. In the same trial, none of the 1,680 samples is now wrong.

**Test.** `test_an_unasked_stream_is_not_read_with_its_old_layout_after_an_outage` and the seeded mix in `tests/phasor/test_layout_changes.py`.

**Cost.** After a gap of over 5 s, a `udp-listen` stream is unwatched until its next configuration frame, which may take a minute. Its frames are stored then.
