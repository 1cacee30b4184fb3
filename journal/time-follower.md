# One follower of the time, with two bounds

It ends PC36, PC50 and PC52.

## The problem

Areas, gateways and clients are told the time over links that may lag. A node that starts during a lag knows only an earliest and a latest time. Three classes each picked one time between those,
by their own rules for when to believe the machine's clock. Each rule was wrong for some lag and some clock, and each fix caused the next bug: PC37 caused PC51 and PC52, and PC36 caused PC50.

## The design

`protocol/follower.py` keeps both bounds for each source, as offsets from the monotonic clock. A message can only narrow them, and they widen by 100 parts in a million meanwhile. So a lag that begins later costs nothing for an hour.
A message that contradicts them by over 0.3 s shows a step, and replaces them. The largest group of sources that agree gives the node's bounds, and the machine's clock only breaks a tie.

| Question | Safe end |
|---|---|
| Is this estimate current, or this window overdue? | The latest. |
| May this window close without all its samples? | The earliest. |
| Is this frame too early to use, or this window complete? | The earliest, raised as far as the streams' stamps have come, and never beyond the latest. |

Bounds that are over 1 s apart are a doubt. An area or a gateway lists that among its problems, and a gateway or client gives `time_in_doubt` as the reason of each `overdue`.

## Results

These are the tests' simulated starts behind a lag, as the error of the node's time.

| Case | 0.6.0 | Now |
|---|---|---|
| PC36: a gateway, 3 s of inward lag, a machine that is 3 s slow | 3 s slow, so old estimates pass for current | Under 0.01 s, and it says that it is in doubt |
| PC50: a gateway, 1 s of lag each way | 1 s ahead, with no word | 1 s ahead, and it says so |
| PC52: an area, 1.6 s of outward lag, a machine that is 60 s slow | 1.6 s ahead | Under 0.1 s, and it says so |
| A gateway, 3 s of outward lag, a right machine | Right, by luck | 3 s ahead, and it says so |

The last row is the price. It looks exactly like the first from inside.

## Rejected

- **Going blind whenever the bounds are wide.** An estimate that is current even by the latest time is surely current, so it is served.
- **The median of the sources' bounds.** Two lagging links of three would put a known time in doubt.
- **Closing an area's windows by the latest time.** With an outward lag of over 2 s, the window that it waits for is always in the future.
- **Believing the machine's clock within narrow bounds,** for a gateway. It would gain at most one trip of a link, and it is the guess that this replaces.

## Open ends

- A gateway that has reached no coordinator since its start has no upper bound. It takes new records as proof of the time, but only if its first read of the ledger took under 1 s. A lag that begins between that read and the first record can still fool it, if its machine is slow too.
- An area has no upper bound until its first report is answered, and goes by the earliest time for those seconds.
- The coordinators' own `VotedClock` is unchanged. One whose inward links all lag takes a slow time, and the other two outvote it.
