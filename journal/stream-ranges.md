# Acknowledging each stream by itself

## The problem

Up to 0.8.0 an area had one range. The packer guessed, from timers in memory, when a time's last frame had come. A guess that was early was a false acknowledgement ([YS3](bugs/ys3-range-passes-a-silent-late-stream.md)). A guess that a restart had forgotten left stored samples unacknowledged for good ([YS1](bugs/ys1-restart-bars-a-slow-streams-lag.md)). Each fix for one kind made a bug of the other, as ZS1 shows.

## The design

| Part | Its one job |
|---|---|
| `packer.py` | A batch claims the times that it holds, in each stream's lane. |
| `coverage.py` | A time is whole once every stream has it. A stream that lacks it is passed once its frames would be quarantined, and only for times that no earlier process can have had. |
| `ranges.py` | The area's lane is told once every batch of those times is stored. A stream's lane is told only where that falls short. |
| `inheritance.py`, `store/untold.py` | A new process asks the stores for its streams' ranges, and for the batches that the last process stored but never told of. |

The five timers, the held frames and the second packer for recovered frames are gone. No stored format changed. The successor's question is a `Find` with one more field, so a store of 0.8.0 takes it for an empty listing, and nothing has to find out a store's release.

## Options that were weighed

These were reasoned out, unless they have a figure.

| Option | Verdict |
|---|---|
| Tell the stores every stream's range, always | 30,000 ranges take a store 390 ms in every 2 s. An area of 1,000 streams would also ask more of a store than it may. |
| Claim for the area only what is already stored, with no gate | It needs no word from the spool. But a large area's range would need a second round trip, and frames with no configuration share a second between two batches, which only the gate covers. |
| Show every gap of every stream | Thirty streams that each lose one frame in a thousand would cut the area's range once a second. So a gap of under 1 s, of which one process saw both sides, is bridged unless all streams share it. That is the one guess left: a frame that comes out of order is in a range for up to 2 s before it is stored. |
| Pass a longer gap as soon as the stream goes on | It is a guess that the stamps will not go back, and clocks do that. Such a gap now waits 15 minutes. |
| Count a stream and its second concentrator as one | Rejected at first, as the range would pass the slower one's frames before they are stored. But the failure of either then cut holes in the range, although no sample was lost, and the live test of two concentrators showed it. They now stand in for each other, and the slower is waited for in each shipment to which it adds frames. |
| Lanes for groups of streams, by the bits of their names' hashes | One dead stream in 1,000 would cost ten lanes. Taking turns bounds the cost as well, and is simpler. |
| Keep the last batches' claims in a store's memory, for a successor | A blackout loses them, which is when they are needed. |

## A wrong guess

A replay notices a lost batch only through a range that no other batch claims. The held frames had made each batch claim exactly its own times. Without them, the foremost stream's lane does that job. I expected a few streams to be foremost throughout. With 30 streams of mixed rates and 0.2 s of jitter, 25 had a turn within 48 batches, and each promise repeated the last 40 acknowledgements. That would have brought back the cost of 30,000 lanes. So a stream's lane is repeated only three times, and is told from up to half an hour back, so that it joins its last row.

The successor's question was first charged as a listing, to the allowance of messages that batches need too. A new process then ran that allowance down, and one store could be passed over for a batch, and get it only by repair. A test of a stalled repair failed for that in 4 of 36 runs, and in none of 36 once the question had only its own allowance of a store's time.

## A test that can fail

The first random test looked at the ranges now and then, and judged them at its end. `test_random_ranges.py` judges every promise as a store hears it: each frame that the area has received in that range must already be on two stores. The stores also refuse a fifth of the batches, which puts them out of order.

Its six seeds are also run with four planted flaws, and one of them must show each. Two need a rare history. Passing a late stream after a minute was caught on 5 of 12 seeds, and trusting that the last process lost nothing on 2 of 12.

## What it costs

- With a dead stream, the area's range lags by 15 minutes, and each shipment has one more small batch, which carries the claim for the time that is passed.
- A restart leaves the times that were waiting in `streams` alone.
- Expiry now counts the samples of any lane. Otherwise a cluster with a dead stream in every area and a `backlog_s` under 15 minutes would never delete anything.
- A store keeps at most 80,000 rows of one area's streams for a day's retention. An area of 1,000 streams that each fail 80 times a day reaches that, and further gaps' ranges are then not shown in `streams`.

The packer and the ranges took this processor time for each 2 s of streams with one PMU each, in one run on busy cores. A batch grew by 24 bytes a stream, which is under 1% of a PMU of 12 phasors. A second comparison, of the medians of 20 windows with 60 frames a second, gave 47 ms against 56 ms for 0.8.0 on busier cores, so the gap below is not sure. A profile shows no single cause, and nothing was changed.

| Streams | 0.8.0 | Now | Claims told in 2 s, if all are sound | If one is dead |
|---|---|---|---|---|
| 1 | 0.46 ms | 0.57 ms | 1 | |
| 30 | 2.0 ms | 2.8 ms | 1 | 8 |
| 1,000 | 39 ms | 91 ms | 4 | 116 |

`bench archive ranges --areas 1000` gives a store's processor time for the ranges of each window, on busy cores. It includes copying the other stores' changes.

| Streams in each of 1,000 areas | Claims from an area | At first | With each lane's newest row kept in memory |
|---|---|---|---|
| 1 | 1 | 23 ms | 21 ms |
| 30, with 0.2 s of jitter | 10 | 230 ms | 149 ms |
| 30, of which one is dead | 20 | 569 ms | 261 ms |

So 30,000 sound streams take 7% of a core on each store. The cost is in the lanes of the foremost streams, which are told so that a replay notices a lost batch. One lane for that job would cut it further.

## The 35 to 41 s that were never acknowledged

[A starved run of the rig](check-of-the-first-redesigns-after-0.8.0.md) had that gap in one machine's areas, around a kill that emptied its disk. Its plan cuts off a machine of areas for 9 s, and kills one 7 s after the cut has healed. If both strike the same machine, and starved areas do not deliver their backlog in those 7 s, the spool goes with the disk. That makes 16 s, and a starved restart the rest. No such sample was acknowledged.

We ran those two faults on one machine twice, with 20 areas and seed 4401, on shared cores. The backlog arrived both times, and the gaps were 9.0 and 8.4 s: from 2 s before the kill to 2 s after the restart. So a loss was not reproduced, and the explanation is not proved, since the first run's history is gone.
