# NJ20: a busy thread stalls the stream

**Found by** the models that checked earlier releases. A gateway stood still for a second while it made a package, and once for 1.5 s as two machines restarted. So `overdue` came after 4.4 to 4.64 s. Nobody had reproduced that.

**Cause.** Python runs one thread at a time. Each write with TLS lets another thread run, and then waits 5 ms to get the interpreter back. So an event for 1,000 clients waited until any busy thread had finished.
The gateway uses threads to read the alarm log and checkpoints, and for baselines and tables. We have shown this cause by itself, and cannot show that it was behind those two stalls.

Our first guess was the start of the packing process. That held the loop for at most 25 ms, even beside eight busy processes on its core.

**Fix.** The gateway takes the interpreter back after 0.1 ms.

| Writing to 1,000 clients, median of seven | Time |
|---|---|
| With no other thread | 31 ms |
| Beside a thread that computes for 600 ms | 603 ms |
| The same, with 0.1 ms | 85 ms |
| The same, with 1 µs | 72 ms |

One long call into a library that keeps the interpreter still holds the loop for its whole length.

**Test.** `test_nj20_*` in `tests/nodes/test_gateway_node.py`. It checks the interval, and does not time the writes.
