# Getting a record to the operator, or saying that there is none

## Failing over between gateways

`watch` must say something about each window within 4 s, with no gap or repeat, while a gateway is
dead, paused, or alive but cut off from the ledger. The usual design keeps one connection and moves
when it falls silent. It has to tell "my gateway is cut off" from "nothing has been recorded", which
look alike until 3.5 s, and so leaves half a second to connect elsewhere. We rejected it on paper.

Chosen: listen to every gateway at once, and merge by sequence. There is nothing to detect. It costs
one more copy of each record. The client ignores the gateways' `overdue` and counts deadlines itself,
since one gateway's `overdue` may only be about that gateway.

On a real cluster of 20 areas on two cores, with the first gateway under SIGSTOP for 15 s, records came
0.11 to 0.16 s after their windows, as they did before. With two ledger members frozen for 21 s, each
window was called overdue at 3.50 to 3.51 s. A gateway that was killed and restarted in that outage said
so at 3.50 to 3.60 s. The sequence had no gap afterwards.

Two first attempts were wrong:

- The gateway announced only windows whose deadline fell after its start, and worked the start out from
  cluster time. A correction of its clock then moved the start, and skipped windows. It now goes on
  from the last window that it recorded or announced.
- It listened before the ledger had answered, so a client that reconnected at once could be told
  `overdue` by a healthy cluster. It now gives the ledger half a second first. Waking from a pause had
  the same flaw, and got a like grace, which [late-estimates.md](late-estimates.md) takes back.

## What "latest" costs

Serving the newest record from memory until the next is 3.5 s late takes no round trip. But a gateway
whose watch has stalled would then call an old record the latest for 3.4 s, and would hide a revision
for as long. So `latest`, the highest version and 404 are each confirmed by a linearizable read of the
head. Concurrent requests share one read, though never one that began before they arrived. The price is
a few milliseconds (`bench api`), and a 503 one second into an outage instead of at the deadline.
A named version never changes, so memory serves it even with no quorum.

## Time

A gateway with a slow clock would never say `overdue`. Time therefore comes from the median of the
coordinators' reports. Reports that queued behind a pause all look early, and taking the last one would
turn time back just when a stale record is in memory. Each source keeps its highest offset in each of
the last four seconds in which it was heard. A record's `decided_at` is only a lower bound: as a source,
a backlog of old records would have dragged time back with it.

## A thousand clients

A record is encoded once and written to each socket from the task that read it from the ledger. No
client has a queue or a task to wake, and the socket's own buffer decides who is too slow. The aim was a
few milliseconds for 1,000 clients, and it was missed. With clients that sleep, a 7 kB record takes
10 ms of CPU, of which a bare loop of `send` calls on the same sockets takes 9. So the cost is the
kernel's, and a smaller record did not help (13 ms at 2 kB). With the clients reading on the gateway's
own two cores it takes 52 ms. What is left is to spread clients over more gateways.

The first run of `bench api` over a whole day lost a CSV export half-way, and the next showed why: a
read can meet a record just as it is sealed into the stores, and is told to try again. An export that has
begun now waits up to 15 s for the ledger.

We tried again later, on an idle machine with cores to spare for the clients. There the gateway takes 19 ms, so most of
the 52 ms was clients being woken on its core. A bare loop of `send` took 18 to 21 ms for 7 kB, 13 to 18 ms for 1 kB,
12 to 14 ms from two threads and 15 to 18 ms from four. Threads would save 6 ms, and only without TLS, which means only
on loopback. They were not adopted.

For 0.7.0 the goal was 50 ms for a record of 1,000 areas, against 159 ms. That figure came from a contended host: beside the new code, 0.6.0 took 38 to 54 ms. Two designs were tried.
One cuts the gateway's own work. It asks whether the record is late once a millisecond and not once a client, and makes uvloop send each write at once. The heartbeat rides with the record, which halves the writes.
The other is the brief stream, of 1.7 kB a record in place of 16 kB. These are the medians of three alternating runs, from the append's start, with everything on three cores of a busy machine.

| | 0.6.0 | Less work | And brief |
|---|---|---|---|
| Last of 1,000 clients of `bench api`, ms | 50, 45, 54 | 42, 52, 51 | 47, 44, 53 |
| Last of 1,000 bare sockets, the gateway on its own core, ms | 37, 40, 34 | 28, 34, 36 | 33, 36, 31 |
| The first of them, ms | 6, 9, 7 | 6, 8, 7 | 8, 8, 7 |
| The gateway's cores | 0.040, 0.042, 0.037 | 0.029, 0.027, 0.035 | 0.027, 0.034, 0.031 |
| 400 areas, last of 500 bare sockets, ms | 21, 18, 20 | 18, 21, 21 | |
| The gateway's cores | 0.031, 0.027, 0.027 | 0.022, 0.022, 0.024 | |

So the gateway takes a fifth less CPU, but the delay's change is within the noise. We had guessed that the Python loop held up the first client, and it did not.
Each client costs about 25 µs at any size, which agrees with the bare `send` above. The brief stream saves nine tenths of a link's bytes, and nothing on loopback. TLS was not timed.

## Stalled readers

2,000 readers that stalled took a gateway to 756 MiB. Each could have 256 KiB waiting, and one that was catching up also
held a page of 128 records while it waited. A limit on how many may catch up was rejected, because stalled ones would
take every place. Now a reader writes what fits and lets go of the page, pages are shared in a cache of 2,048 records, and
unsent bytes have one bound for all. With the same number, half of them catching up, it went from 101 to 155 MiB.

Downloads had the same flaw as the rejected limit: two places, held for as long as the reader liked. There are eight, and a
newcomer takes the place of a slow reader. An export once waited for its reader in a thread, which used up one of the six
that a two-core machine shares. It is now made in brief steps, and holds no thread between them.

## The creep

Gateways were still growing after 70 minutes, which looked like a leak. `tracemalloc` over 16 hours at 100 times the speed
found none. The Python heap was 9 MiB at 12 minutes, 15 at 78, 17 at 3 hours, 18 at 8 and 17 at 16. The first hour is the
2,400 records kept for trends and alarms. After it come the alarm log's 5,000 entries, and the pool of connections to etcd,
which grows to its busiest moment at 256 KiB each. All are bounded, so nothing was changed. Resident memory still
rose by 0.9 and 2.1 MiB from hour 12 to hour 26 in two runs. That is outside the Python heap, and we have not traced it.

## The bounds in full, at release 0.7.0

### Bounds

| What | Bound | Beyond it |
|---|---|---|
| Connections | 8,192, or what the limit on open files allows | One that has shown no right to read is closed, or else the new one. |
| Those that have shown no right to read | 512 at a time, each with one answer and 10 s | The address with the most loses its oldest, which is safe from that address's own for 2 s. |
| A request, with its headers | 32 KiB | The connection is closed. |
| Requests to one route | 8 at a time; 4 for waveforms; 1,024 for alarms and single windows | They wait for up to 10 s, and then get 503. |
| Stream clients | 4,096, or 320 under the limit on open files if that is fewer | The answer is 503. |
| An unread stream | 3 s, or 30 s while catching up; 256 KiB each, and 16 MiB in all | The slowest client is dropped, and can resume. |
| Long answers that are unread | 128 MiB in all, and 30 s without progress (64 KiB, for a download) | The slowest reader is cut off. |
| Downloads | 8 at a time | A ninth replaces one that took over 1 s to read 64 KiB, or gets 503. |
| An HTTP/1.0 download | 64 MiB | The answer is 505. |
| Temporary files, for samples as CSV or COMTRADE, and for HTTP/1.0 above 4 MiB | Half the room in `TMPDIR` | The answer is 507. Ask for a shorter span. |

Access covers tokens and sign-in.
