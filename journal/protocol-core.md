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

## The timetable at release 0.7.0

### One window

1. Each area closes the window when its streams have delivered the last frame, or
   its wait is over. It looks for swings, fits its samples,
   and sends a report, never samples, to all coordinators.
2. The leader starts 5 ms after all but f of the live areas have reported, and later reports join the solve as it runs.
   It waits 0.5 ms a sensor, up to 0.3 s, for an area of over 200, and as long as they usually take for more than f.
   If there is no mode to solve, it waits up to 80 ms for them. If a mode lacks only their votes, it waits until 2.7 s after the window's end.
3. The areas answer two ADMM rounds. A round closes 4 ms after all but f have
   replied, or 0.15 s after a majority has. The leader sends each round's state, a **checkpoint**, to the followers.
4. The leader appends the record in one transaction, which fails if it no longer leads. From 3 s after the window's end, it appends the
   refusal `missed_deadline` instead.
5. Each gateway watches the ledger, writes the record to its clients, and judges the alarms.

Between windows, the leader solves the ambient series and revisions in the same way. If late streams leave no time for that, it does so beside the next window.
An area ships its frames once a window, so a sample may wait up to about 3 s to be acknowledged.

In a cluster of 16 areas or more, each fits 0.4 s before the window closes. At the close it forecasts those 0.4 s, and fits again only if the forecast's error is over
twice the fit's. It stores which fit it used, so `audit` recomputes the same votes.

### Relays

Where a machine has three or more areas in a round, the leader sends one table to one of them, the **relay**, which hands out its rows and gathers the replies. This needs no setting or port.
Rows are signed, so a lying relay can only drop or delay them. Reports never pass through a relay, so it cannot touch a vote or a swing.

If a round lacks over f replies after 0.1 to 0.2 s, the leader asks directly. An area whose row went unanswered is asked directly for a minute, and its reputation does not suffer.

### Overload

Areas run at a lower priority than the services. A machine with too few cores gives up work in this order. Detection, notices and the storing of samples are never left out on purpose.

| When | Then |
|---|---|
| An area is 0.6 s late | It makes no fit ahead of the close. |
| It is 1 s late | It fits one window in four, in turn with other areas, and says that it is **behind**. |
| It is 1.5 s late | It fits nothing. |
| It misses windows altogether | Once it keeps up, it looks for swings in those of the last 60 s. They go into revisions. |
| More than f areas are behind | The leader skips the rounds, refits, and late windows' ambient records. It publishes the votes' medians, where the witness rule certifies them, with `solver.rounds` 0. It also publishes those if no round has closed by 2.7 s. |
| Too many votes are missing | The record is the refusal `overloaded`, with its notices. |

No area can flood a coordinator. It gets one link, 64 KiB a message and 64 KiB/s. If it exceeds those or sends anything malformed, it is dropped for 5 s and counts as silent.
Messages to an area that leaves 32 KiB unread are discarded.

### Failover

The **epoch** is a number in the ledger that rises with each new leader. Areas drop messages of older epochs, and the ledger refuses their appends, so two leaders can never both publish.
To take over, a follower raises the epoch and continues from the last checkpoint. It does so once it has enough reports to begin a window, and has waited as follows:

| If the leader | The follower waits |
|---|---|
| closed its link | not at all |
| sends no heartbeat | 0.35 s, or up to 0.65 s for a busy leader of 1,000 areas |
| beats, but sends no checkpoint | as long as the areas took to report, if that is longer, or until 2.7 s while more than f reports are missing |
| waits only for the ledger | until the ledger has answered the follower for 0.25 s, or for up to 2 s if it is slow |
| is new, or is unheard but still appending | 1 s |

A follower that hears fewer areas than a peer waits 0.1 s longer. After two takeovers in a minute, one that could save no estimate waits up to 2 s longer.
A coordinator that hears at most half the areas, or over f fewer than a peer does, holds back until 2 s after the window's end, so that a better connected one takes over. Liars alone cannot cause that.

### Revisions

A revision is a later version of a window's record, and keeps every notice of the version before. There are two kinds, and a failover renews the limits of neither.

A **late swing** is one that an area reports and the record lacks. Nothing is solved again. Whatever delayed it, it takes one route: the area offers it until the ledger has it.

In a **refit**, every area fits again. The leader that recorded the window orders one if, within 60 s, more than 2f areas have late samples or are no longer silent, and their streams have reached its end.
More than f are enough if the record had too few votes. A window gets at most two.

A refit replaces the result if it turns a refusal into an estimate, or if a mode appears, disappears, or moves by over 0.005 Hz or
0.25 point. It is dropped if it has more than f/2 additional silent areas.
