# The stream, to many clients over a real network

## The problem

[On separate machines](where-the-time-goes.md), 100 ms passed between a record's entering the ledger and its last client's having it. Each gateway sent 18 kB to 334 clients.
Of 10,000 clients, only 7,766 had got in after 85 s, while each gateway's core was nearly full. `bench api --days 0 --areas 1000 --tls --clients N` repeats both on one machine.

## A crowd that connects at once

On one machine, 592 of 1,500 clients got in within 23 s. Three quarters of the gateway's profile were TLS handshakes, which at 3 ms each is about five for each client that stayed.
Connections waited in order of arrival. Once that wait passed the clients' patience of 5 s, nearly every handshake was with a client that had left or was about to. Up to 512 also ran in one turn of the event loop, ahead of any record.

| Option | Result |
|---|---|
| **Addresses take turns, each with its newest connection. One that has hung up gets no handshake, and a turn of the loop starts eight at most.** | All 1,500 got in within 18 s, for 6.8 s of the gateway's CPU, on the same busy cores. So did 3,300 on one gateway, and 10,002 on three machines. The three parts were not timed apart. |
| No session tickets | A handshake took 3.0 ms for 3.2. Not kept, since clients that resume gain more. |
| A cheaper curve for the key exchange | Not tried. The test machines' OpenSSL is set to prefer P-384, which is most of those 3 ms. That choice is a site's, and swingwatch leaves it alone. |

The first guess was that each request read the tokens' files. They are cached, and took 1% of the profile.

## A crowd that resumes

After a cut, the clients [stayed behind for minutes](bugs/nx1-crowd-stays-behind.md). On separate machines, they were current 123 s after the heal.
`bench crowd` repeats that on one machine, with one core for the gateway and two for the clients. They come back with new handshakes and gzip, at four positions.

**The limit.** A handshake takes 1.9 ms of the gateway's core here, and a write of one packed record about 27 µs. So 1,000 clients that lack 36 records need 2.9 s, and 4.6 s if they lack 100, as they do when most windows are revised.
Their 36 records are also about 400 MB, which takes 3.2 s at 1 Gbit/s.

| One run each, on a busy machine | Before | After | The limit |
|---|---|---|---|
| 36 records: all are current after | 7.0 s | 5.5 s | 2.9 s |
| The gateway's processor time | 5.7 s | 4.1 s | 2.9 s |
| 100 records: half are current after | 12.6 s | 6.6 s | |
| All are current after | 13.0 s | 10.4 s | 4.6 s |
| The gateway's processor time | 12.3 s | 5.8 s | 4.6 s |
| 36 records, over a link of 500 Mbit/s | | 8.3 s | 6.4 s |

On the separate machines, one run with most of these changes had every client current 11 s after the heal. The goal was 10 s.

With 100 records, the clients' own two cores set the time, since they unpack 2 GB. The old design did fairly well with 36 records, because a small cache held 64 packed ones. Beyond that, each client had every record packed anew.

| Change | What it gains |
|---|---|
| Each record is decoded, packed and framed once for each kind of client. | Most of the processor time above. |
| The client that lacks least goes first. | Half of the clients are current well before the last. Before, all finished together. |
| A client whose link is full catches up, where it used to be dropped. | A gateway's own backlog from the ledger costs no handshakes. A test shows that, and it was not timed. |
| A turn of the loop starts four handshakes, and not eight. | While 1,500 connect, a client that stayed waits up to 51 and 75 ms for a record, where it waited 80 and 124 ms. With two it was 36 and 49 ms, but a crowd would then crawl while the turns are slow. |
| A turn opens 32 streams at most. | Requests on connections that are already open made turns last seconds, in a gateway that had 15% of a core. A client that stayed fell 15 s behind, and now stays current. |

We first opened only 8 streams in a turn. A quarter of the clients then still had no answer when half were current, and real ones would have come back with new handshakes.

**What is left.** The handshakes are two thirds of the limit. That is this machine's OpenSSL, which is set to prefer P-384: with X25519 a handshake took 0.3 ms.
On a link that the backlog fills, packets are lost, and a client that stayed got a record up to 0.7 s late. It was 0.85 s before.

## Fewer bytes

A client that offers gzip gets it, and a record of 20 kB then takes 9.6. Each event is packed once, as deflate blocks that refer to nothing before them, so the same bytes continue every client's stream. The record's own bytes, and so its hash, do not change.

| From the record to its last client, with 334 clients a gateway and TLS | Plain | gzip |
|---|---|---|
| On separate machines, 1,000 areas (17 and 30 windows, one run each) | 77 ms | 41 ms |
| The same, to half of the clients | 21 ms | 21 ms |
| On one machine of three cores, with made-up records (8 windows each) | 25 ms | 43 ms |

**It loses on one machine,** where no link is spared and the clients unpack on the gateway's own cores. So a client on loopback gets plain text. A proxy on that machine can pack the stream itself.
Leaving `shape` and the lists of areas out saves more, and `?brief=true` does that. It cannot be the default, since a record's bytes are promised.

## What stands in the way

A gateway writes to its clients in turn, on one core, at 60 to 90 µs each with TLS. With 3,334 clients a gateway, the last had the record 313 ms after the ledger. More gateways divide that.

We then tried to halve it. These are the medians of seven alternating rounds, in which 10 kB went to each of 1,000 connections with TLS on loopback, from a cold cache.

| Design | Time |
|---|---|
| **The event loop's own TLS** | 31 ms |
| Our own TLS sessions, straight to the sockets | 27 ms |
| The same, from two threads | 24 ms |

Neither is worth a second TLS layer under the HTTP server. In a profile, the kernel's sending and OpenSSL each take a third of the time, and Python the rest.
What was kept is small. The clients are passed over once, the record is framed once and not each millisecond, and the check for revoked tokens goes by token. In three alternating runs of `bench crowd --missed 4`, with 1,000 areas' records:

| | b56f6088 | Before | After |
|---|---|---|---|
| Writing a record to 1,000 clients, ms | 37, 42, 36 | 46, 28, 41 | 39, 28, 33 |
| From the append's start to the first client, ms | 11, 10, 10 | 12, 9, 11 | 8, 8, 8 |
| The gateway's cores | 0.053, 0.047, 0.055 | 0.058, 0.045, 0.056 | 0.046, 0.039, 0.045 |

So the processor time fell by a sixth, and the delay's change is within the noise. These changes were not timed apart. A busy thread mattered far more: see [NJ20](bugs/nj20-a-busy-thread-stalls-the-stream.md).
On separate machines, with 1,000 areas, the writes were about two fifths of a gateway's processor time apart from handshakes. The alarms and the garbage collector took about 7% each, and both run after the record has gone. The collector's full passes now get at most 1% of a core.
