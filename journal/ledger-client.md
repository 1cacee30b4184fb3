# Hedged requests to etcd, without flooding it

## The problem

The append is on the delay's critical path, and a paused member gives no error: a request to it just
hangs. Every request is safe to repeat, so the client sends it to the next member after 100 ms.

## Writes

The first version cancelled the attempts that lost. It passed every fault test, and then a small
cluster on two overloaded cores had no quorum for 28 s. In later runs, etcd's own logs showed about 300
abandoned TLS handshakes in 10 s. Cancelling an HTTP/1.1 request closes its connection, so once answers
took over 100 ms, each client opened ten connections a second, and etcd did little but shake hands.

To repeat it, etcd ran at nice 10 beside four busy loops on two cores, while five clients read the head
with a 1 s timeout for 15 s.

| Client | Reads answered, by run | Connections opened |
|---|---|---|
| Cancel the losers | 41 of 86, 0 of 55, 30 of 80 | 500 to 580 |
| Let the losers finish | 0 of 55 | 580 |
| **Let them finish, and dial a member once at a time for each call** | 157 of 171, 207 of 212, 217 of 221 | 23 to 64 |

We expected the second row to be enough. It is not, as the hedges still queue new handshakes in front
of the old. With ten busy loops no version got an answer.

Sending to the Raft leader first would save a hop, but took 7.7 ms against 8.0 ms through a follower,
so the client just remembers the member that last answered. A memory file system gave 6.2 ms: most of
the time is processing, not the disk.

## Following

| Option | Cost to an append (median) | When a member stalls |
|---|---|---|
| Watch one member, and move when it seems dead | 8.0 ms | Needs a timeout or a poll, as records come only every 2 s |
| **Watch all three, and drop repeats** | 8.3 ms | 9.1 ms from append to follower with a member paused, worst 13.5 ms of 20 |

Watches start from the present, and a gap is filled by a linearizable read, so compaction cannot break
a follower.

## Batch size

Four hours of refusals at 1,000 areas took 7.9 s in appends of 16, 4.8 to 5.4 s in 64s, and 3.8 to 5.3 s
in 256s, with no election. An append of 256 takes up to 0.26 s, a quarter of a coordinator's timeout,
and the gain has flattened, so that is the limit.

## An append at release 0.7.0

### Appends

One transaction appends up to 256 records, together with the coordinator's state. It succeeds only if all of these hold, and none depends on a clock:

- The writer's **epoch** is the current one. That number rises each time a coordinator takes the lead.
- The newest record still has the hash that the writer read. A record's `previous_hash` is the SHA-256 of the bytes of the one before it.
- A first version follows the previous window by 2 s, and a revision follows the version before it. After a stop of over an hour, one refusal with `missed_from` stands for all but the last 11 minutes of the gap.

A writer tries another member every 100 ms until one answers. Before a gateway says that a record is the latest, or that there is no such record, it reads the newest entry through etcd's replicated log.
