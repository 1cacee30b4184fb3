# JS25: a configuration can hide between two others

**Found by** a model that read the journal and the manual for flaws, and then tried them.

**How it showed.** Replays can have wrong MW if a `udp-listen` device changes its layout twice without counting, or the area restarts before a change is confirmed.

**Cause.** Frames between two equal configurations are ruled sure, and a restart forgets the frames that await a ruling.

**Fix.** It is open. A scale that changes and changes back, uncounted, gives the same bytes as a true step under a bit that only warns of a change.

**Tried, and not kept.** A station's scales stayed in doubt under its raised bit unless it counts its changes. On seeds 5000 to 5039 of the devices in `tests/phasor/test_log.py`, with restarts, that took the voltage and power from 3,010 of 84,998 station frames that had been read rightly. It withheld none of the 24 that were read wrongly, which were all marked unconfirmed. Those devices never change back, so this measures the rule's cost, and not its gain against a hidden layout. A device that does not count would have no MW for a minute at each change, and none at all while its bit is stuck.

**Tests.** `test_js25_` in `tests/known/test_inputs.py`.
