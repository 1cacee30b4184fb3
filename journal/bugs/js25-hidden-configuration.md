# JS25: a configuration can hide between two others

**Found by** a model that read the journal and the manual for flaws, and then tried them.

**How it showed.** Replays can have wrong MW if a `udp-listen` device changes its layout twice without counting, or the area restarts before a change is confirmed.

**Cause.** Frames between two equal configurations are ruled sure, and a restart forgets the frames that await a ruling.

**Fix.** It is open. Frames under a raised change bit could stay in doubt unless the count vouches for them.

**Tests.** `test_js25_` in `tests/known/test_inputs.py`.
