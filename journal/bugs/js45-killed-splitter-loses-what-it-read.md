# JS45: a killed splitter loses frames that it had read

**Found by** a model that read the journal for flaws. The model that tested the operator's tools showed it on a live cluster.

**How it showed.** After each of five kills of a splitter, the replay lacked the last 0.10 to 0.50 s before the kill. Release 0.7.0 did the same.

**Cause.** The splitter read its sockets every 10 ms to see the stamps, and kept the frames in memory until they were due.

**Fix.** It peeks at the newest stamp, and reads a connection only to pass its frames on. Until then they wait in the kernel, where the locker keeps them. In five kills, no frame from before the kill was lost.

Frames that come by UDP or under a raised change bit have no place in the locker, and a kill may fall between a read and its sending. Those are part of [AD59](ad59-frames-lost-in-a-restart.md).

**Cost.** The splitter notices a change bit up to 0.6 s later. Each peek copies what waits, up to 1 MiB. That was not timed.

**Tests.** `test_js45_` in `tests/nodes/test_splitter.py`. The test of kills in `tests/nodes/test_wakes.py` no longer excuses the splitter.
