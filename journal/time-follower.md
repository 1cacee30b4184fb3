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

## The rules and each wrong clock, at release 0.7.0

### Time

Windows are cut by the samples' own timestamps. Deadlines use **cluster time**, which is the median of five
clocks: those of the three coordinators, the median of the areas' clocks, and the median time of the areas' newest samples.
A record cannot be taken back, so a time counts only once it is **confirmed**:

- A coordinator that starts takes a peer's confirmed time. Otherwise it leads only once most of the five agree, and the samples
  of more than f areas have reached that time. Machines must agree within 1 s. Samples may be 2 s early or 30 s late, so a clock that is under 30 s ahead passes for a late stream.
- If no samples come for 10 s, the machines' time is enough only if the ledger is new, the stop took under 30 s, or a monotonic clock bears it out within 30 s.
  That needs a coordinator whose machine was not rebooted, or more than f areas that kept running. Otherwise nothing is recorded until samples come.
- A confirmed time runs on by the monotonic clock, so refusals go on while a concentrator is dead. It follows a step of the machines' clocks
  after 5 s, and only if the samples bear that out. After a step ahead, nothing is current until new samples show that no machine was suspended.

Areas, gateways and clients learn from round trips the earliest and the latest that the time can be. Areas go by the earliest. The others go by the latest, so nothing old passes for current.
A node that starts behind a lag of over 1 s says that its time is in doubt, and a gateway may then say `overdue` early.

The monitor is **blind** while the time is unconfirmed, or while all but f of the areas' samples are over 10 s late or 2 s early. No record is then current, and `status` gives both times. No estimate is recorded while they are that early.

| Wrong by 40 s, an hour or two days, either way | At a start | While running |
|---|---|---|
| One or two coordinators' machines, or a minority of the areas' | They are outvoted. | The same. |
| Every machine, or the one server | The monitor is blind until the clock is right. Nothing is recorded ahead, and all frames are stored. | Estimates go on. After a step ahead, `latest` gives 503 until the next window. |
| The sensors of some areas | Those areas are silent, and their frames are stored. | The same. |
| All the sensors | The monitor is blind. If they are behind, nothing is recorded. | The monitor is blind, and windows are refused. |
| Any stores' machines | No sample expires early, and none is refused. | The same. |
| A gateway's machine | It calls no record current until a coordinator or a new record gives it the time. Meanwhile it names windows by the stores' clocks, or else its own. | It keeps the cluster's time. After a step ahead, it is blind for 1 s, and until it hears the coordinators. |
| A client's machine | `watch` and `follow` use the gateways' time. | The same. |

### What the clocks cannot show

A paused virtual machine shows only by its samples, which jump ahead when it resumes. The monitor is then blind for 7 s, if the areas that jumped are more than f and outnumber those that run on.
Until about 0.5 s after the first new frames, an estimate from before the pause can pass for current. A client on another machine can tell by the window's end.

Nothing exposes a wrong clock that the sensors share, as those of `up` do, or one that is ahead when a new ledger begins with no samples. If the ledger
has run ahead, the monitor says that it is blind until the time has caught up.
