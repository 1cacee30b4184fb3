# What paces a backlog

## The problem

With 1,000 areas, their standbys and a store in each of three sites, one site's backlog of 60 s had not drained 400 s after the heal. And on a link that loses 5% of its packets, a backlog fell to 4 kB/s ([FL1](bugs/fl1-backlog-stalls-on-a-very-lossy-link.md)).

`./run bench backlog` shows both on three cores. Each site has its own network stack, and a router process delays, limits and drops the packets. Every figure below is from one run, on cores that often also ran tests.

## Many standbys

A half of a pair waits until repair has brought the other half's batches to its near store, and then stores echoes. So its spool drains no faster than repair, which took about 100 batches a second. At 1,000 areas a site misses over 40,000 batches in 60 s, which explains the 400 s.

The least time is set by the stores' processors. The returning store must make about 2,000 handshakes of 2.5 ms, and take 200 MB or more. Before that, the areas need some seconds to notice the heal. We put the sum at 15 to 20 s on an idle store, and three times that on one that is two thirds busy.

There were five causes.

1. **Repair asked a far store for 16 batches at a time,** four times over, and each answer waited for a turn of two busy processes. It now asks for as many as came in the last second, up to 1,024. A store with a neighbour takes at most a 32nd of what is left, since the two fetch from opposite ends and overlap where they meet.
2. **A busy peer looked like a full link.** A probe's delay included the time until the store read it. Both ends also used the event loop's time, which stands still during a turn. One delay that came out too short then made every later one look like a queue, for ten minutes. The receiver now asks the kernel when the probe came.
3. **After a cut, a store judged by a poll from before it.** So it thought itself caught up, and waited 8 s for batches that no area would bring. It could also say so for a minute while it copied.
4. **An area with a backlog packed a batch every second,** in place of every 2 s. That doubled the stores' work just when they were behind, and so made more areas late. While it is cut off, it now spools each batch at once, so a power cut costs no more than before.
5. **A half that waited asked every store for a listing each second,** since each of its batches had its own time to try again. They now share one. It also fetches only the sources of batches that are ready.

These runs have standbys and a cut of 60 s. A store's load is given as a share of the time that it can get.

| Code | Areas | Stores | Drained after |
|---|---|---|---|
| Before | 120 | Each turn takes 50 ms | 105 s |
| With 1 alone, on busier cores | 120 | The same | Not after 200 s |
| With 1 and 2, after a cut of 40 s | 120 | The same | 35 s |
| With 1 to 3 | 120 | Half busy (`--spinners 7`) | 45 s |
| With 1 to 3 | 100 | Two thirds busy | 85 s. Up to 138 halves spooled, of which only 66 had been cut off |
| With all, in a run beside the last | 100 | Two thirds busy | 70 s, and up to 71 halves spooled |
| With all, and a cheaper store | 120 | Over two thirds busy (`--spinners 12`) | 65 s |

Two smaller causes showed with large areas, and their mends were not measured by themselves. One brief delay made a sender's rate rise slowly for 10 s, so on a jittery link repair took 30 s to reach its speed. A delay that passes within 0.1 s now leaves the sender calm. And a store no longer counts as caught up by an old poll ([QJ1](bugs/qj1-caught-up-flickers.md)).

Our first guess was that the first cause was all. The second row shows that it gains nothing while the pace is at its floor. Our first mend of the second cause read the clock before it asked the kernel, so that a stall between the two still gave a delay that was too short.

**Not built.** The halves could compare digests in place of frames, and then need no near copy. But a lying half could list true digests and store false frames, unless the stores unpack every batch. Sending the newest backlog first was suggested too (NJ6). A new process looks for untold batches just before the oldest one on its spool, so that order would need another way to find them. We saw no recent hole that it would close.

After a pause of all stores for 35 s, 120 areas all had new samples acknowledged within 5 s, and had drained after 15 s. So we could not repeat a report that a few of 1,000 areas waited for 20 s more.

## A line that loses packets

A sender must yield to losses, because a short queue overflows before it shows any delay, and a link that opens behind a full queue never sees it empty. But a faulty line loses packets however little is sent.

| Option | Verdict |
|---|---|
| A floor that is a share of the new samples' rate | It is too slow on a wide link and too fast on a full one. Not built. |
| Each sender looks whether the loss follows its own rate | One of a hundred senders changes nothing, so none would yield. Not built. |
| Each sender pauses when it likes | It takes the others' overflow for the line's loss, and they push each other up. Not built. |
| **All pause in the same seconds** | Chosen. The machines' clocks agree anyway. |

On a link that has lost over 5% in the last 30 s, all that can wait pauses for 2 s in every 15. The queue then empties, so each sender learns the link's own delay. It also counts what is still lost, up to 12%, and later takes only 5% more than that for a full link. Since each connection carries only about 40 kB/s at 100 ms and 8% loss, a backlog opens further ones while the link has room.

A lost probe holds up the next ones, so on such a link a backlog goes by the quickest of four. With eight, or with further connections for new samples too, a full link overflowed more in some runs.

`./run bench backlog --areas 6 --streams 5 --round-trips-ms 12 100 100 --loss 0.08 --cut-s 15 --older-s 600 --mbit-s 6` leaves a backlog of ten minutes. New samples take 130 kB/s of the link's 750.

| | Before | Now |
|---|---|---|
| That link: what the backlog and repair take of its spare 620 kB/s | 40 kB/s | 350 to 470 kB/s, in three runs |
| The same: the spools are empty after | Not after 60 s, when 570 of about 600 batches were still left | 195 s in one run, and 145 s with an earlier form. Two runs were stopped after 180 and 200 s, with a quarter and an eighth left |
| The same: from a minute after the heal on, the newest acknowledged sample is at most this old | 2 s | 9 s |
| A link of 200 kB/s: packets that overflow, from 35 s after the heal on | 2 to 5% | 3 to 6% |
| A link of 375 kB/s with no loss, and a queue of only 10 ms: packets that overflow | 7% | 12% |

The last row is the price. New samples alone overflow that queue, which looks like a line's loss, so the backlog adds its 5%. New samples were no later for it.

Two things still stand in the way. An area with no standby has put its backlog on its near store, so repair and the area both bring it across. On a lossy link repair yields less, and the spools drained at only 40 to 50% of the spare room in some runs. An area could first ask which batches a store lacks.

The other is TCP itself. By the rate of one connection at 100 ms and 8% loss, a link's 64 can carry about 2.5 MB/s, and repair's 32 half of that. A machine whose clock is seconds wrong pauses at the wrong time, and may take up to 12% for the line's loss.
