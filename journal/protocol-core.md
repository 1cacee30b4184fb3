# The coordinator's core, and what a round costs

## Returning what to send

The state machine called out through a bag of callbacks, and its life was spread over a dozen files, with the state
implied by which of several fields were `None`. It now has seven named states, a table of the transitions that it
asserts, and a `poll` that returns what to send and store. The other files hold facts and return values.

Nothing is sent until `poll` returns, so order matters. The first version sent all that was for the peers first, which
put the first checkpoint, with every area's report, ahead of the first round's targets. `Ready` now lists relays, then
areas, then checkpoints. On seeds 1000 to 1199 the simulation gave 2,368 failovers before the rewrite and 2,365 after.

## A slow area's swing

An area that sees a swing computes for longer than a quiet one, and a window with no rounds was concluded the moment
that all but f had reported. So the one area with something to say was the likeliest to be left out. Such a window now
waits up to 80 ms for every live area. Waiting longer for an area that reported a swing last time was rejected, since a
liar could then delay every window. A report that is later still gives a second version, solved from the reports in hand:
asking for new fits would let one liar double every area's work.

## The cost of a round

`bench rounds` runs a real leader against 1,000 areas that answer from memory over real links, with no standby to relay.
These are ms of the leader's CPU, in three alternating runs on an idle 32-core virtual machine.

| | Before | After |
|---|---|---|
| Between windows | 35, 34, 32 | 24, 22, 26 |
| A round | 54, 55, 52 | 64, 49, 65 |

Looking at the areas' clocks once a window, and not at each heartbeat, gave the first line. Checking replies as they come
gave nothing that this can measure. A profile says why: of about 50 µs an area, the protocol's own Python is under a fifth.
The rest is one `send`, one `recv`, TLS each way and the framing, on memory that has gone cold. The garbage collector
takes 1.5 ms a window. So a round gets cheaper only with fewer of them, or with more relays, and the two standbys already
divide it by three. A quiet window has no round, and now no checkpoint either.
