# CL43: a new size of the frames hid another station's second change

**Found by** the model that fixed [CL42](cl42-announced-change-quarantined.md), by reading the code, and then shown on a live cluster. It was a hole in the fix of [CL6](cl6-second-change-is-missed.md).

**How it showed.** A `udp-listen` station's scale was doubled under its raised bit. Another station gained a phasor 20 s later, before the next configuration frame. Those 20 s were stored with the old scale, and acknowledged.

**Cause.** If the frames' size differed between two configurations, every difference was dated to the first frame of the new size.

**Fix.** The size dates only the stations that came, went or got another size themselves. The others are found by IDCODE and name, and compared as usual. In the same trial, no frame is now wrong, and without the rescaling none is quarantined.

**Test.** `test_cl43_*` in `tests/archive/test_second_changes.py`.

**Cost.** One edit that changes the frames' size and also rescales a station whose bit stays up has the frames since the last confirmation quarantined, as nothing shows that it was one edit.
So has one that adds or removes a station and rescales another whose bit was up, even if that bit falls with it.
