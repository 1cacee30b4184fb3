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

After a cut, the clients [stayed behind for minutes](bugs/nx1-crowd-stays-behind.md). `bench crowd` repeats that on one machine.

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
