# AD5: a starved gateway says `overdue` after more than 4 s

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it showed.** On a starved machine, both gateways said `overdue` only after 4.39 s. A gateway that shares a core with eight busy processes of higher priority said it up to 13 s after the window's end.

**Cause.** The gateway needs the processor to speak, and has half a second to spare.

**Measured.** With no coordinator running, a gateway of four areas uses 25 ms of processor time a window. In the test, eight busy processes of a far higher priority leave it 3.6 ms. The kernel decides when it gets those, so no
order of its own work can keep a deadline. `watch`, on another core, said `overdue` after 3.50 to 3.51 s for all 13 windows of the same run, because clients keep the deadlines themselves.

**Open.** No fix is possible inside the gateway. A process cannot raise its own priority without privilege, and the test lowers it from outside. The product's own areas already run below it.
Starved far enough, it is the same as a paused gateway, for which P3 rests on the client's own deadline and on the other gateway.

**Tried: a fair share.** With the same eight busy processes on its core, but its priority left alone, the gateway said `overdue` after 3.50 to 3.60 s in five windows of five. So the bug needs rivals that were given a far higher priority.
A higher `CPUWeight` in the service files would only change how much higher. It was not run, for want of systemd. Three stalls at high load (AD7) are still unexplained, and no test shows them.

**Test.** `test_ad5_*` in `tests/known/test_admitted_up.py`, which is expected to fail.

**Checked** by a model that did not write this. The argument holds inside the gateway. Nice values count only within a control group, so `CPUWeight` may still help, and the three stalls have no argument.
