# GW8: old frames and estimates arrived as current

**Found by** the model that reviewed the gateway's code, and as PC3 and PC8 by the model that checked clients' requests against every promise. The manual admitted it (AD1, AD2).

**How it showed.** After a cut of 20 s, a C37.118 receiver got 193 valid frames that were up to 26 s old. A gateway that was paused while it wrote to 1,000 clients sent 90 old estimates as `record`.

**Cause.** The C37.118 output let TCP keep its frames for as long as a cut lasted. Both outputs looked at the time once for all their clients.

**Fix.** The kernel ends a receiver's connection after 3 s without delivery, as it does a stream's. A stream that is catching up gets that limit as soon as it carries a current estimate. Both outputs look at the time before each client's write.

One gap cannot be closed by any sender. A process can be stopped after its last look at the clock and before the kernel has its bytes, and no system call writes on condition of the time. One
client then gets one old event or frame. Each carries its own time, and `watch` and `follow` check it.

**Test.** The three tests on a pause and on a receiver that takes nothing, in `tests/gateway/test_current.py`.

**Cost.** A receiver must reconnect after a cut of over 3 s. The clock is read once for each client of each estimate.
