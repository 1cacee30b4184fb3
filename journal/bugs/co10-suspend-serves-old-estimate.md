# CO10: after a server was suspended, an old estimate was current for 6 s

**Found by** the tester of the core, a model. The fix of [LG2](lg2-wrong-clock-records-the-future.md) caused it.

**How it showed.** After a suspend of 40 s, `latest` gave an estimate that was 42 s old, and the stream sent three old estimates as `record`.

**Cause.** The monotonic clock stands still in a suspend, so waking looks like a step of the wall clock. Such a step was ignored for 5 s, and nothing said that the time was in doubt.

**Fix.** While its machine's clock is ahead of cluster time, a coordinator says that it may be behind, until over f areas have newer samples that run on in the old time. Gateways go by most of them. A gateway whose own
clock jumps ahead assumes the same for 1 s, until it can have heard from them. Meanwhile nothing is current. An estimate waits up to 1.2 s for the answer, and otherwise goes out as `late`.

**Tests.** `test_a_jump_ahead_is_in_doubt_until_the_samples_show_what_it_was` in `tests/protocol/test_clocks.py`, and the last test of `tests/gateway/test_wrong_clocks.py`.

**Tried.** Counting any newer samples up to 2 s ahead. A few seconds of frames had waited in the sockets, and one old estimate still got through.

**Rejected.** `CLOCK_BOOTTIME`. A virtual machine that is saved and restored hides the stop from that clock too.

**Cost.** A step ahead of one gateway's clock makes it answer 503 for 1 s, and can delay one estimate by that much. If all machines step, that lasts until the next window, or until samples return.
