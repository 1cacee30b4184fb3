# PC41: on slow ledger disks, the C37.118 output was blank although windows came on time

**Found by** a model that tested the core on running clusters.

**How it showed.** With syncs of 0.4 to 0.45 s, a gateway's C37.118 output was old or invalid for 58 of 556 seconds, and for up to 14 s at once, while its stream had a timely record. `/v1/swings` said `blind`.

**Cause.** The output read the newest record that the alarm judge had taken. The judge waits for each of its writes to the ledger.

**Fix.** The stations for modes and the swing read the newest record that the gateway has, judged or not.

**The run again.** With the same plan and seed, no frame was on an older window, and `ALARMS` was invalid in 22 of 477 seconds. In 37 sampled frames a mode was valid while `ALARMS` was not, and each had the figure of the stream's newest record.
The tester's checker counts those 37 as `c37-differs`, because it takes a frame's window from `AGE_S`, which is in `ALARMS`.

**Still open.** `ALARMS` is invalid while the judge's newest window is not current. `/v1/swings`, the console's overview and `/metrics` wait for the judge too.
They give alarm levels and mode identities, which the gateways agree on through those writes. Giving them the newest record was considered and not built, as they could then call the grid well before a swing was judged.
A fix needs a judge that runs ahead of its writes, which was not tried.

**Tests.** `test_pc41_*` in `tests/gateway/test_c37_output.py`, and in `tests/known/test_alarms.py` for the open part.

**Cost.** `ALARM_LEVEL` can be up to two windows behind the other stations and `AGE_S`.
