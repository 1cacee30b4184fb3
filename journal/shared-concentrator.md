# One concentrator for many areas

## Problem

The votes need many areas, and most utilities have one concentrator stream. In 0.3.0 an area took a whole stream. So a
utility had one area, or asked its concentrator for a stream for each area. Listing one stream under 12 areas gave 12
connections, 12 stored copies, and 12 witnesses that were the same samples.

## Options

None of the first three was built.

| Design | Connections | Why not |
|---|---|---|
| Each area reads the whole stream and keeps its stations | One for each area | Concentrators allow few clients, and each area would check every frame. |
| One area reads it, and passes the others their parts | One | Areas may lie, and that one could forge all the others. Its fit would delay their frames. |
| One splitter for the cluster | One | Losing its machine would silence areas on every other machine. A standby needs an election. |
| **One splitter on each machine that has such areas** | One for each machine | |

With a splitter for each machine, losing a machine costs what it cost before, so the placement checks needed no change.
Whoever controls a machine could already forge its areas, so the splitter adds no one new to trust. The concentrator is
different: it can forge every area that it feeds, and no design after it can tell.

The splitter talks to areas over the cluster's own links, not as a C37.118 server. A server would need an IDCODE for each
area, would be open to any local user, and could not say why it has nothing to send. A link knows the area by its
certificate, and carries the stream's problems along with the frames.

An area gets real C37.118 frames, cut from the concentrator's without decoding a value. The buffer, the stores, `replay`
and `audit` therefore needed no change. The configuration frame is cut in the same way, since encoding it again would lose
the fields that we do not read.

## Measured

A scripted concentrator sent 120 stations at 30 frames a second, 80 ms after their stamps, to 12 areas on one server.

| | |
|---|---|
| Connections to the concentrator | 1 |
| The splitter's CPU | 1.7 s in 51 s, of which 35 s had frames |
| Latency that `status` showed | 95 to 110 ms. It includes the splitter's 10 ms poll and up to one frame's time. |
| A 0.400 Hz ringdown at 6% | Published as 0.4000 Hz and 5.99%, and `audit` agreed |
| SIGKILL of the splitter | About 5% of the 40 s so far was lost, and it came back by itself |

Latency is the age of the newest frame when the area reads it. Areas leave frames in the kernel until they need them, which
is most of why they are cheap, so they never see a frame arrive.
