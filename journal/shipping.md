# When areas talk to stores

## Once a second, at a moment of the area's own

Samples must be acknowledged within 1.5 s, and the solve wants the first 0.3 to 0.5 s of every other second to
itself. Shipping what was read at the window's close would leave only 0.3 to 0.4 s for all areas. So
the shipper reads the sensors itself just before it ships, at a phase between 0.5 and 0.8 s. That is
three reads in two seconds instead of two, and the wait is 1 s plus two commits.

A store gathers writes for 60 ms and syncs on its event loop, with no writer thread. A store with a
stuck disk then answers nothing, which the others cover for as they would for a pause.

## A store's return was worse than its death

Killing a store cost nothing at 400 areas. At 1,000, on four cores, the wait's p99 rose to 2.5 and 3.3 s
in two runs, and the store answered nobody for seconds. We suspected a slow sync. A profile showed TLS
handshakes: 4.5 ms of CPU at each end with OpenSSL 3.0, for 750 areas that redialled within a second.
Areas also dialled a spare store once a batch had waited 0.25 s, which added handshakes just when the
cores were short.

| | p99 while a store is killed and returns |
|---|---|
| Redial within 1 s, spare after 0.25 s | 2.5 s, 3.3 s |
| **Redial at 100 areas a second unless needed, spare after 1.5 s** | 1.20 s, 1.32 s; 1.49 s on a saturated machine |

Repair makes the third copy meanwhile. The cost is a second fault within those 20 s: areas then dial at
once, and a pause of another store 9 s after the first one's return gave a p99 of 4.2 s. Nothing was lost.

Handshakes also slow the repair of a wiped store, taking a quarter of its time. Replies of 4 MB in place
of 1 MB, which need fewer syncs, raised it from 17 to 22 MB/s at 1,000 areas.

## Reloading after a blackout

A restarted area asked the stores for its window once, for 1.5 s. That is ample when one area restarts.
When everything does, the stores are still starting or busy with handshakes, and the areas gave up. They
now ask until two stores have answered in full. There is no overall timeout on an attempt, as one would
throw away fetches just when the stores are slowest.

`drill blackout --areas 100 --faults 6 --seed 1` on four cores, one run of each:

| | Windows with over 10 areas silent, after each blackout | Published modes, revisions included |
|---|---|---|
| Ask once | 8, 9, 9, 8, 8 | 77 |
| **Ask until answered** | 4, 4, 3, 5, 5 | 142 |

About three of those windows end while the areas are down. The first blackout is left out, as it falls
in the start-up. At 200 areas on the same cores the restart itself takes over 10 s, and no reload helps.

## Measuring the wait

Timing it at the area would leave out the second message, without which no user sees the range. Polling
every area would be a larger load than the samples. The benchmark asks a random area at random moments
how old its first unacknowledged sample is, which is distributed as a sample's wait is.

## The spool

Its bound failed twice in a test: first because it trimmed after writing, and then because a stop
cancelled it in mid-write, so that it lost track of files. It now makes room first, and is asked to
finish instead of being cancelled. It does not sync, since nothing on it is promised, and 400 areas
syncing on the ledger's disk during an outage would spread the outage.
