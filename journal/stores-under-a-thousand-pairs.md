# Three stores under a thousand pairs

## The problem

With 1,000 areas, their standbys and three stores, each store has 2,000 links. On separate machines it took 0.5 to 0.75 of its one core with no fault, and the goal was a third. After a fault, [nobody reached it for minutes](bugs/nx3-store-accepts-too-slowly.md).

`./run bench archive pairs --areas 1000` shows both on one machine. Its halves are light, but use real links, batches and echoes. The standbys rest, so each stores one batch in 10 s. Three sites are named, so two thirds of the links run over stripes, but no delay is added.
All figures here are from three cores of a busy machine, which the three stores shared with the senders. "Before" is 0630d9b7.

## Recovery

### The least time

A handshake takes 2.4 ms of the store's processor and 2.6 ms of the half's. So a store needs 5 s for 2,000 links, and about 3 s more for the backlog of 15 s without it. That is 8 s with a core of its own, or 11 s beside the new samples.
Here all 6,000 handshakes of both sides share three cores. With the backlog and the new samples, that makes about 25 s. A command needs only its own handshake, once the store's process has started, which takes 2 s.

### Options

| Option | Verdict |
|---|---|
| Accept everything that waits, in each turn | Not built. A flood of connections would make each of a coordinator's turns long. |
| **Accept 2,000 a second, and from 32 to 1,024 in a turn** | Chosen. Accepting takes less time than it earns, so slow turns do not make the next ones slower. |
| Let the services' addresses go first | Not built. Areas share those machines, and a command can come from anywhere. |
| A second port for services | Not built. It would need new firewall rules, and a fallback during an upgrade. |
| **Services name a protocol in their first message of TLS** | Chosen. Nobody has proved a name by then, so a liar can do the same. The two lines therefore take turns, and so do the machines within each. A hundred lying machines delay a command by 200 handshakes. |
| **At most 30 ms of handshakes in a turn, in place of 250** | Chosen. Each new link brings its backlog in the next turn, and a command needs five turns. |
| Resume TLS sessions | Not built. A restarted store has lost them, and they would skip the check of the certificate. |

### Measured

These are one run each, in seconds from the end of the fault. "No backlog" means that every half has had all its batches acknowledged. "All copies" is what `status --wait` needs of the stores.

| | A replay works | Later replays that failed | All links | No backlog | All copies |
|---|---|---|---|---|---|
| All stores were down for 15 s: before | 4.1 | 4 | 59 | 55 | 83 |
| The same, now | 3.6 | 0 | 37 | 44 | 45 |
| A site was away for 60 s: now | 0.3 | 0 | 21 | 19 | 28 |

The runs of now also have the faster [repair over long links](long-links.md). The changes to the line were not timed one by one.

## The cost with no fault

A profile is flat: no function has more than 6% of the time by itself. Half of the time is Python, a fifth is the kernel, and TLS, SHA-256 and SQLite together are a sixth. A store gets about 1,300 messages a second, and works on each with cold caches.
The host's speed varied by half from one minute to the next. So each of the three stores ran another version in the same run, and each figure compares neighbours in three periods.

| Change | What it saves |
|---|---|
| The store sees for itself that a small batch of echoes has no frames, where it asked a worker. A search begins at the area's longest batch, and not five minutes back. | 10 to 16% |
| It shares out its disk every 5 s in place of every second, unless the room changes by 1%. It answers a status from those figures, and remembers the names that repair will ask for. | 12 to 15% |
| It naps between syncs although standbys are reading. Their reads had switched the naps off for good. So had the brief waits for a turn, which even a small half earned every 90 s. | 6 to 21%, measured with naps that nothing switched off |
| Whole pieces that come in order skip the stripes' buffers, and a small write asks the kernel nothing. | 1 to 9% |
| The garbage collector runs less often. | 0 to 9% |
| **All together** | **0.43, 0.38 and 0.34 of a core before, and 0.26, 0.22 and 0.21 now** |

One search among 120,000 tiny batches took 15 ms. Twelve now take 10 ms together, with their messages. A liar can still make its searches slow with one long batch, and then pays from its own 1 ms a second.

### Wrong guesses

- We expected the index to be the cost, as each batch changes another page of it. It takes 30 of about 700 microseconds. A cache of 16 MB changed nothing, and pages of 1,024 or 512 bytes took 34 to 48.
- Asking TLS for no more bytes than had come, to spare an allocation of 16 KiB, gained nothing.
- The first benchmark dialled 3,000 links at once from each of two processes. Their own turns then outlasted the timeouts, and it measured the senders.

### Streams

An area of 1,000 PMUs in 100 streams costs a store little more than one in ten. Checking its batches takes 0.08 ms a window against 0.02, and it tells of 7 ranges against 3. In the area, packing takes 4.5 ms against 1.0, and the ranges 0.7 against 0.15. So the core that such an area fills is spent elsewhere.

## What stands in the way

- A handshake is a third of a store's time while it recovers. OpenSSL 3.0 sends the authority's certificate with each, and Python has no switch for that.
- Half of a store's messages are promises. Sending each with the next batch would show acknowledgements 2 s later.
- A store takes no naps for a second after a gateway or a command has read from it. So it costs up to a quarter more during a survey.
- A store that was paused reads all that has waited in one turn. That was not measured.
