# PC41: on slow ledger disks, the C37.118 output was blank although windows came on time

**Found by** a model that tested the core on running clusters.

**How it showed.** With syncs of 0.4 to 0.45 s, a gateway's C37.118 output was old or invalid for 58 of 556 seconds, and for up to 14 s at once, while its stream had a timely record. `/v1/swings` said `blind`.

**Cause.** The output read the newest record that the alarm judge had taken. The judge waits for each of its writes to the ledger.

**Tried, and undone.** The stations for modes and the swing were made to read the newest record that the gateway has, judged or not. With the same plan and seed, no frame was then on an older window, and `ALARMS` was invalid in 22 of 477 seconds.
But it caused [PC57](pc57-old-level-with-a-fresh-age.md), an old alarm level under a fresh age. It also left modes without an age while `ALARMS` was invalid, which failed the promise rig's `c37-differs`.
Its tester advised keeping it. It was undone all the same, since a blank that says so misleads nobody.

**Fix.** The judge [runs ahead of its writes](../alarm-delivery.md).

**Test.** `tests/gateway/alarms/test_slow_log.py`.
