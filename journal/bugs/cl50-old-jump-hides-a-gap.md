# CL50: an old jump of the stamps hid a later gap

**Found by** a model that tested earlier fixes, as a lead. The model that worked on it reproduced it in a test.

**How it showed.** A device's clock was set back by 18 s. Minutes later, a gap of 18 s was taken for the stamps' return, so the frames after it were read without asking for the configuration.

**Cause.** `Stamps` remembered for ever where the stamps had left off.

**Fix.** For a device that can be asked, it forgets a jump after a minute of frames. For `udp-listen` it does not, since a false gap would blind the stream for up to a minute. There a true gap is also a silence of over 5 s, which makes the area wait for a configuration anyway.

**Test.** `test_cl50_*` in `tests/phasor/test_layout_changes.py`.

**Cost.** One request, if stamps that were behind for over a minute are put right.
