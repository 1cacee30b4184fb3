# PC35: an area that woke from a pause of a minute had a slow clock, and dropped sound samples

**Found by** the model that checked the promises after the third set of fixes.

**How it showed.** After 18 of 21 pauses of 60 s or more, up to 65 frames were stored but missing from the waveforms.

**Cause.** Six old messages with the time had waited in its sockets, and pushed out all that it knew. By that slow clock, new frames seemed to have come early.

**Fix.** At most three messages a second can lower the time, so a burst leaves half of what was known.

**Test.** `test_pc35_*` in `tests/protocol/test_clocks.py`.

**Cost.** An area follows a true step back of the coordinators' time up to a second later.
