# An area sleeps until its frames are due

**The problem.** A live area woke 22 times a window in a ringdown, and 15 times when quiet. Five were glances at its streams' stamps, to notice a paused machine ([TM3](bugs/tm3-paused-machine-sends-old-estimates.md)). Each glance also started a thread, to save the frames that it had read ([AD59](bugs/ad59-frames-lost-in-a-restart.md)). A UDP port was polled 40 times a window, and a splitter woke its areas for every frame. And an area waited 0.5 s for samples, whatever their latency, so streams that were 3 s late gave no estimate and named no problem (SC4).

| 24 live areas, one run each, with timers on | Before | After |
|---|---|---|
| Wake-ups a window, `hostile` and `quiet` | 21.9, 14.9 | 8.6, 3.9 |
| Reading, framing and placing frames, ms, `hostile` | 2.5 | 1.2 |
| The unshipped file and its threads, ms | 4.5 | 0.5 |
| The clock's drift, ms | 0.95 | 0.11 |
| Glances, the poll and the loop, ms | 2.3 | 1.4 |

Of a quiet area's 3.9 wake-ups, one is the close, and 2.5 are the stores' answers. It makes about 35 system calls. A ringdown adds the draft, the rounds and the shipping. These figures are from before unsteady links were timed often, which adds five wake-ups and some of the drift's cost.

## The design

**The kernel reports a backlog.** A TCP socket counts as readable only when it holds 2.3 s of frames, or 1 MB (`SO_RCVLOWAT`). An area never leaves so much, unless its clocks stood still. It then glances once more after 0.4 s, since a backlog can come in pieces.

**UDP has no backlog,** as its frames may just be lost. So a port is still read every 0.4 s, and more often if it would fill a quarter of its buffer by then.

**A splitter passes frames on four times a window,** by their stamps, and at once if those jump or stall.

`tests/nodes/test_wakes.py` runs a real cluster whose PMUs are suddenly 40 s ahead, which is all that a paused machine can see. It also caps the wake-ups.

| | Wake-ups when quiet | Until the gateway stopped serving the old record |
|---|---|---|
| TCP, timed only when read | 4.0 | 0.11 s |
| TCP with the test's 4 ms of jitter, for which its cap rose from 8 to 13 | 9.3 to 9.9 | 0.16 s |
| Through a splitter | 7.5 | 0.11 s |
| UDP | 8.8 | 0.56 s |

**A locker keeps what is unread.** Without glances, a kill would lose up to 2 s of frames in the sockets, where it lost 0.5 s. So each TCP connection's descriptor also lies in a pair of sockets that the supervisor holds. The next process reads each to its end, closes it, and dials afresh. Those frames are stored but never acknowledged, like the unshipped file's. That is why this is safe where AD59's trial was not: no connection is carried on, and no promise rests on it. A kill now also keeps what is sent until the new process starts. A splitter keeps an absent area's frames in the same way.

**The unshipped file is appended to,** by a thread that stays.

**The wait follows the latency.** A stream's latency is the least of its last 16, by the kernel's stamps. An area wakes when the last frame is due. It waits as long as most of its sensors need, up to 1.8 s, and not for a stream that cannot come by then. Only the area's own report depends on this. How long the leader waits is its own matter, and no f areas can set it.

| 12 areas, 36 windows, frames late by | First versions with an estimate: 0.6.0 | Now | Median delay: 0.6.0 | Now |
|---|---|---|---|---|
| 0.3 s | 32 | 32 | 1.3 s | 0.38 s |
| 1 s | 29 | 32 | 1.8 s | 1.10 s |
| 2 s | 25 | 32 | 2.0 s | 1.89 s |
| 3 s | 0 | 30 | 1.1 s | 1.90 s |

The figures of 0.6.0 are from an earlier run on a slower, overloaded machine, so its delays are too long.

**A link whose arrivals scatter or slide is timed every 0.4 s,** to [tell a drifting clock from an island](clocks-and-islands.md). That is while its lags of the last 24 s span over 1 ms. The area peeks at the newest frame (`MSG_PEEK`), and takes its stamp and the kernel's. Nothing is decoded or taken out, so the locker and the backlog work as before. This costs five wake-ups a window. A peek at a small stream took 0.05 ms, in a busy process and without the wake-up. A UDP port is read as often anyway, and a splitter times its streams every 0.25 s.

A slope now needs 4 standard errors, and not 5. With 5, there were 8 false notices in 40 runs at 2 ms, against the old rule's 5. The table is from other seeds than that choice, with simulated arrivals and five kinds of clock fault in 6 areas of 40. Each cell for a jitter gives the runs with a false `split` notice, and those with a confirmed one. True islands ran as often, at both 2 and 20 ms.

| | 1 ms | 2 ms | 5 ms | Islands that lacked a notice in some window | Windows in which jitter passed for drift, at most |
|---|---|---|---|---|---|
| TCP, 40 runs: 5d890c66, every 0.4 s | 0, 0 | 3, 0 | 36, 1 | 5 | 1.1% |
| Every 2 s | 6, 0 | 37, 1 | 40, 25 | 1 | 0.0% |
| **Now** | 0, 0 | 0, 0 | 32, 0 | 0 | 0.3% |
| Split, 20 runs: 5d890c66 | 0, 0 | 3, 0 | 20, 5 | 2 | 1.8% |
| **Now** | 0, 0 | 1, 0 | 19, 1 | 0 | 0.0% |

## What went wrong, and what was rejected

- **The drift of a clock was timed by the glances.** With one arrival in 2 s, the old rule confirmed a false island in 4 of 20 runs. A new rule took the jitter from up to 48 s of arrivals, and needed only four for a slope. It still gave false notices in 6 and 19 of 20 runs at 1 and 2 ms of jitter, and confirmed 3 (P7). A laxer limit then hid a true island. What was missing was arrivals, so unsteady links are timed often again, as above. Reading a socket in pieces should not give more stamps, as the kernel merges packets.
- I first took latency to be a frame's age when it was read. A busy area would then take its own delay for the stream's, and wake later still.
- Areas now tell of a jump at slightly different moments. The coordinator took the late ones for a second jump. It now counts those of one window together.
- Keeping the unshipped frames in the supervisor's memory needs no thread, and would save 0.3 ms in a ringdown. But they would not outlast a kill of the whole service, as they do in 0.6.0.

## Open ends

- Most links [no longer need the peeks](area-window.md#arrivals-without-waking), which settles the next point.
- A TCP link whose lags span over 1 ms misses the goal of four wake-ups. Most real links will, and so should the simulator's. An area's CPU time was not measured again with the peeks.
- At 5 ms of jitter, most drifting clocks still get a false notice, as they always did.
- The new malloc settings (`keep_freed_memory`) also reach the workers of `analyze`, whose memory was not measured again.
- UDP and split streams miss the goal of four wake-ups. For UDP, the price would be noticing a pause later. For a splitter, it would be more frames in its memory.
- If the supervisor is killed too, up to 2 s of unread frames are lost, as in 0.6.0.
- A killed splitter loses the up to 0.6 s that it held, though it keeps the 2 s that follow. When only a split area is restarted, those 0.6 s are stored, but not acknowledged.
- A TCP device that keeps less than 2.3 s of frames, and does not hang up, shows a pause only at the next close.
- While an area is down, its device's connection stays open, until the area has started again.
