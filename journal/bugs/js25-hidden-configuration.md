# JS25: a configuration can hide between two others

**Found by** a model that read the journal and the manual for flaws, and then tried them.

**How it showed.** Replays can have wrong MW if a `udp-listen` device changes its layout twice without counting, or the area restarts before a change is confirmed.

**Cause.** Frames between two equal configurations are ruled sure, and a restart forgets the frames that await a ruling.

**Fix.** It is open. A scale that changes and changes back, uncounted, gives the same bytes as a true step under a bit that only warns of a change.

**Tried, and not kept.** A station's scales stayed in doubt under its raised bit unless it counts its changes. On seeds 5000 to 5039 of the devices in `tests/phasor/test_log.py`, with restarts, that took the voltage and power from 3,010 of 84,998 station frames that had been read rightly. It withheld none of the 24 that were read wrongly, which were all marked unconfirmed. Those devices never change back, so this measures the rule's cost, and not its gain against a hidden layout. A device that does not count would have no MW for a minute at each change, and none at all while its bit is stuck.

**Second trial, undone (346ffdd1).** `StreamDecoder._may_hide` put a station's scales in doubt under its raised bit, but only if its device cannot be asked, its count is 0, the equal configurations are 10 s or more apart, and some bit has turned in the last 120 s. So a stuck bit, or a device that tells often, loses nothing. On 80 new seeds of devices that change a scale and change it back, the station frames that were wrong and sure fell from 218 to 0.

**Its cost.** Those devices lost the voltage and power of 1,125 of 171,596 right and sure station frames, and the usual devices 234 of 160,474. Live windows lost that station's power too, until those frames were 20 s old.
The model that tested it raised a device's bit with no real change. A swing of 60 MW then had its emergency 17 s later, and records said `quiet` during it (ZI1). That is worse than the bug.

**What it left.** A change could still hide within 10 s, under a stuck bit, behind a count that stays at another value, or in a capture. After a restart, frames that awaited a ruling are replayed, marked unconfirmed. In the same runs 7 of those were wrong and 5,708 right, so withholding them all was not kept.

**Tests.** `test_js25_` in `tests/known/test_inputs.py`.
